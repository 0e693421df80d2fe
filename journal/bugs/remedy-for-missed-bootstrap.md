# The remedy for a missed bootstrap left a new cluster unready

**Found by** a model that followed the error messages of the set-up.

**How it showed.** Three of four parties started without `party bootstrap`. They deleted their data and bootstrapped, as the message said.
Each then ignored its bootstrap, because the fourth had seen it run.

**Cause.** The first start asks the peers whether they have recorded a start of the party. They also record that of a damaged party that never synced.

**Fix.** The party status says whether a peer has synced, or knows a vote or a decision. An earlier start refutes a bootstrap only together with such a history at some peer.
After the report of an earlier start the party waits for all peers, since a silent one may hold the history.

**Rejected.** Ignoring the start of a damaged party is unsafe, since it may have synced and voted afterwards. So is ignoring a peer that never synced,
which may be the only witness among the 2t that answer. A first fix only changed the message, so that every party deleted its data. That broke the steps of release 0.4.0.

**Tests.** `a_cluster_with_missed_bootstraps_becomes_ready_by_the_named_steps`. `a_party_that_is_bootstrapped_again_recovers_before_it_votes` still passes.

**Cost.** The remedy needs all parties to start once.
