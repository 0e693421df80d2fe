# A party that started with its replaced key raised no alert

**Found by** a model testing the operator's tools.

**How it showed.** A host was restored with an `identity.key` from before a rotation. The process ran no party, and `/metrics` answered 200 with only `is_waiting_to_join`, on which no rule fires.

**Cause.** Any process without a role counted as waiting to join.

**Fix.** If an earlier version of the roster has its key for a member that has a party now, `/metrics` and `/readyz` answer 503 and name the cause. `QuoratePartyDown` then fires.

**Rejected.** An alert on a long wait would also fire for a new party whose change awaits approvals.

**Test.** `a_party_that_starts_with_its_replaced_key_raises_an_alert`.

**Cost.** None.
