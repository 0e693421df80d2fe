# Dealt jobs with one deadline waited for each other's input shares

**Found by** a model reading the code, to explain the [pause of 63 s](overload.md#power-loss-at-33-of-100-machines) at 100 parties.

**How it showed.** In the simulator, a party that had missed all uploads returned to a bare quorum. Of ten jobs with one deadline, the third ended after 23 s and the last after 26 s.

**Cause.** Messages and share recovery ranked by the due time alone, so the party recovered the shares of all those jobs in the order of their digests.

**Fix.** Without interleaving, the first byte of the job's digest breaks the tie, as the digest does in the order of admission. The third job now ends after 17 s.

**Test.** `jobs_with_equal_deadlines_do_not_wait_for_the_input_shares_of_later_ones`.

**Cost.** None was measured.

**Not explained.** The first job still ends after 14 s, against 7 s alone: share recovery and the jobs' own messages are different traffic classes, which divide a link whatever their ranks. That is a
factor of 2, not of 30. Whether the jobs of the run with 100 parties had equal due times is not known, and that run was not repeated.
