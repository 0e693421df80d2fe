# A client could not pass two lost changes to the parties

**Found by** a model testing the operator's tools.

**How it showed.** After a restore of all backups, the parties lacked an added bank and a later rotation of the risk desk's key. The current key timed out, and the replaced one fetched results.

**Cause.** A roster keeps only the signatures of its last link and of those that start an epoch. The receiver of an upload verified each link alone, and stopped at the first unsigned one.

**Fix.** It collects the links up to the next signed one, at most 4,096 and about 4 MiB, and verifies them together.

**Test.** `a_client_passes_several_lost_changes_to_restored_parties`.

**Cost.** Each of the 4 concurrent uploads can hold that much unverified data.
