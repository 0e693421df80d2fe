# Suspected stalls of a change of the parties

**Found by** a model reading the manual, and one run of `quorate-bench chaos --change-parties`.

## Locked files at absent parties (open)

**How it shows.** In the simulator, at n=8 and t=2. Five new parties lock and confirm a reshared result, and the retirement waits for something else. Three of them stop, and the three that were away return.
The quorum has only t files of that sharing. Its two holders never reshare again, so the result and the retirement wait until one of the three returns. Jobs continue.
Locks that are split between two sharings block in the same way.

**Why it is not fixed.** The old parties could deal again, but the two holders cannot give up their files. The absent parties may have announced their completeness, and 2t+1 old parties may have signed the retirement on that basis.
Releasing a lock safely needs an agreed generation of each result that the retirement names. That is a new rule with its own model, and was not attempted.

**Test.** `a_bare_quorum_with_t_locked_files_of_a_result_reshares_it_again`, an expected failure. The change completes once the parties return.

## Absent holders of the old shares (no bug)

With at most t responsive holders, no quorum can compute or move an archived result, and none can prove it lost. A retirement would erase the shares that the absent holders need to restore it.
So it waits until one returns, is started with an empty disk, or the result expires. `the_old_shares_stay_and_jobs_run_until_enough_holders_of_a_result_return` checks that new jobs run meanwhile.

## New parties without a quorum after the seal (no bug)

From the seal on they are the cluster, and pause like any cluster without a quorum. The old parties cannot resume, since they cannot tell a stopped new quorum from one that is cut off and decides.
What could be fixed is [a seal for parties that were failing already](seal-for-parties-that-cannot-start.md).

## A job that paused after two of seven parties failed at the seal (not reproduced)

`exhaustive_running_jobs_end_without_the_parties_that_fail_at_the_seal` kills, powers off or freezes two parties 0 to 180 ms after the seal, with six staggered reports and programs, and with committees of 5 or the default.
In all 126 runs every job ended and the epoch retired without them. The row stays in the known issues.
