# A restarted party erased a store that may have had the last shares

**Found by** a model reading the rules of the erasure.

**How it showed.** A party stopped between the seal and the retirement, and the new epoch then lost one of two results. At its return the party erased its old store, with its share of that result.
A party that had kept such a store erased it at its next start.

**Cause.** Two rules took the retirement for proof that the new epoch still has the data. A start counted a later store with the retirement and any one result as a replacement.
A running party erased at once when its log had the retirement, also if its first sync had just fetched that.

**Fix.** A process erases at once only if it was in contact with the new quorum before the retirement. Any other one waits until it holds all inputs and results.
An erasure first creates the file `erasing`, and a start completes only a marked one.

**Rejected.** Marking the kept stores: a failed write of that mark would permit the erasure. Comparing the files of both stores: a reshared input has other names.

**Tests.** `end_to_end/kept_stores.rs`.

**Cost.** After a crash just before the erasure, the old store stays until the party has a quorum again. If the cluster has lost a result or an input, a party that was stopped or had not synced
at the retirement keeps its store while a job names that item.
