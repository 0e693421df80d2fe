# The remedy for a missed bootstrap left a new cluster unready

**Found by** a model that followed the error messages of the set-up.

**How it showed.** Three of four parties started without `party bootstrap`. They deleted their data and bootstrapped, as the message said.
Each then ignored its bootstrap, because the fourth had seen it run.

**Cause.** The first start asks the peers whether they have recorded a start of the party. They also record that of a damaged party that never synced.

**Fix.** The message and the manual name steps that work: every party deletes its data and its marker, also the bootstrapped ones.
Deleting only at the others, which sufficed in release 0.4.0, still leaves the cluster unready.

**Rejected.** Ignoring the start of a damaged party is unsafe, since it may have synced and voted afterwards. So is ignoring a peer that never synced,
which may be the only witness among the 2t that answer. Waiting for all peers to report empty logs would be safe, but their status does not say that.

**Test.** `a_cluster_with_missed_bootstraps_becomes_ready_by_the_named_steps`.

**Cost.** The banks that did bootstrap repeat the step.
