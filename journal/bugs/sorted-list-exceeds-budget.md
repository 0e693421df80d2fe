# The creation of a report that sorts a long list took gigabytes

**Found by** a model testing long lists.

**How it showed.** `job create --all-totals --round-to 1000` with 2,500,000 rows took over 3.2 GB at each of 4 dealt parties, although every bank's policy refused the job.

**Cause.** Only the full shuffle can sort all rows, and its bundles grow faster than the list. The first preparation is admitted at any size, and started at the job's creation.

**Fix.** A preparation that alone exceeds the preparations' half of the budget starts with the job's first input, or when the job is due. A job that no bank accepts then takes no such memory.

**Still open.** From the first input on, the job exceeds the default budget as before, and so does a long report by utilization.

| considered | objection |
| --- | --- |
| Refusing the job | No format limits it, so parties with enough memory can finish it. The budget is each party's own setting, and the creator does not know it. |
| A dealer that computes each receiver's share on request | It saves the dealer's n-t shares, but every party still holds one share of each of t+1 bundles: 1.6 GB each at 5,000,000 rows. |
| Dealing the matrices stage by stage, and computing the quotients in chunks | That is the real fix. It needs new circuits and a compiler version, and was not built. |

**Test.** `an_oversized_preparation_starts_with_the_first_input`.

**Cost.** Such a job, which includes a chunked report of a few million rows, deals its bundles during the submissions instead of before them.
