# An idle client did not learn of a bank without a party

**Found by** a model testing the clients.

**How it showed.** `GET /v1/organization` still had the old banks and fingerprint 30 s after `--add-bank`.

**Cause.** A client learned of a change only from a request, or when a change of the parties ended its connections.

**Fix.** A running client reads the roster every 10 s, from the parties that it is connected to. A first version asked a quorum, which made every slow submission dial all parties.

**Test.** `an_idle_client_lists_a_bank_that_has_joined_without_a_party` and `a_submitting_client_follows_the_members_without_dialing_further_parties`.

**Cost.** One small request per party and client every 10 s. The list of banks can be that old.
