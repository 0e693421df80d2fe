# A party compared a list that was corrupted in its memory

**Found by** the simulator, in a seed with late inputs.

**How it showed.** A party with corrupted memory failed an occurrence with "a counterparty list is malformed", although the other parties released its result.

**Cause.** Programs and archived records are checked against their digests when they are read, but the two lists of a carried input were not. The party kept the wrong comparison for as long as any job needed it.

**Fix.** It checks each blob of both lists, and reads a corrupted one again.

**Test.** `two_jobs_share_one_comparison_which_outlives_the_first_job` delivers a corrupted copy before each list.

**Cost.** One hash of each list per comparison.
