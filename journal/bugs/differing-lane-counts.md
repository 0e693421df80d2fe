# Jobs stalled while the parties' lane counts differed

**Found by** a model testing the packed preparation.

**How it showed.** Halfway through a rolling change of `packed_lane_count` at 16 parties, jobs of about 1 s took 34 and 46 s.

**Cause.** The fallback timer runs once 2t+1 parties have joined a generation. It counted only the own packed generation and the unpacked one, and neither half had 2t+1.

**Fix.** It counts the members of every lane count.

**Rejected.** An agreement on the lane count would cost every job a round.

**Test.** `a_job_falls_back_while_the_lane_counts_differ`. **Cost.** Seven digests per pass while a packed generation lacks members.
