# A second bootstrap with silent peers counted as an undetected rollback

**Found by** a model reading the threat model, which called it inherent.

**How it showed.** Two of four parties lost their volumes and the markers of their bootstraps, and were bootstrapped while no peer ran.
With a party that had missed a job, they formed a quorum that accepted its ID again.

**Cause.** The command decided alone after a timeout, and the first party of a new cluster has the same files and the same silent peers.

**Fix.** The command only leaves a record in a store that stays damaged. The first start holds the party back until 2t peers have answered. A party votes only
after 2t peers have recorded its start, and n-1 < 4t, so one of them is among those that answer. With such an answer the party starts as damaged. Otherwise it
marks the store intact, and only then announces its start. Parties that are held back answer each other, so a new cluster starts with any 2t+1.

**Rejected.** Waiting in the command needs running peers, which the released procedure does not have. Deciding in the register sync needs each peer's first
incarnation of every party, since a peer records the new one before it answers.

**Tests.** `a_party_that_is_bootstrapped_again_recovers_before_it_votes`.

**Cost.** A first start needs direct connections to 2t peers, and has no metrics until then. The check fails if the peers that saw the party have lost their disks too,
which is the limit on rollbacks.
