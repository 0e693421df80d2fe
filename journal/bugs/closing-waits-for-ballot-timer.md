# A partial upload made the closing wait for the ballot timer

**Found by** a model restoring the test of short jobs that close at their deadline.

**How it showed.** At 4 parties, a client died after its upload had reached two of them. The other two restarted, and one of those was down at the deadline.
The plan was decided 2 s late. Simulated jobs of 0.08 and 0.88 s took 2.4 and 3.8 s.

**Cause.** A party starts a ballot at once if no value can still get 2t+1 endorsements. A restarted party reserves the endorsement that it has read in its sync,
and such a reservation counted as a possible endorsement even after its party had stopped.

**Fix.** A reservation counts only while its party is responsive, like a vote that has not arrived. Starting a ballot is always safe, so no rule of the models changes.

**Test.** `a_partial_upload_does_not_make_the_closing_wait_for_a_ballot_timer`.

**Cost.** None. The ballot's three hops remain, and are a known issue for very short jobs: the largest slowdown of 40 programs fell from 32 to 8.2.
