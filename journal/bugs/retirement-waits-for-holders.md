# Suspected stalls of a change of the parties

**Found by** a model reading the manual, and one run of `quorate-bench chaos --change-parties`.

## Locked files at absent parties (open)

**How it shows.** In the simulator, at n=8 and t=2. Five new parties lock and confirm a reshared result, and the retirement waits for something else. Three of them stop, and the three that were away return.
The quorum has only t files of that sharing. Its two holders never reshare again, so the result and the retirement wait until one of the three returns. Jobs continue.
Locks that are split between two sharings block in the same way.

**Why it is not fixed.** The old parties could deal again, but the two holders cannot give up their files. The absent parties may have announced their completeness, and 2t+1 old parties may have signed the retirement on that basis.
Releasing a lock safely needs an agreed generation of each result that the retirement names. That is a new rule with its own model, and was not attempted.

With exactly t holders no lock has to be released. The quorum reshares the result as `h`, and each holder of the locked sharing `f` sends its `f(i)-h(i)`. With the zero at 0, these t points determine `f-h`, and so every share of `f`.
That was not built: nothing checks the t points, so one corrupted holder would spread wrong shares of a confirmed sharing, and at n=12 a quorum can have fewer than t holders.

**The wait is not for good.** It ends when one holder returns, or, with n >= 3t+1, when the absent holders start with empty disks: 2t+1 parties without a lock then reshare, and their locks replace the others.
It is also no worse than the same outage a moment after the retirement, which leaves [t holders](quorum-with-t-holders.md) and no old shares. A fix of the locks alone would therefore only narrow the window.

**Test.** `a_bare_quorum_with_t_locked_files_of_a_result_reshares_it_again`, an expected failure. The change completes once the parties return. `a_result_is_reshared_again_once_its_absent_lock_holders_start_with_empty_disks` passes.

## Absent holders of the old shares (no bug)

With at most t responsive holders, no quorum can compute or move an archived result, and none can prove it lost. A retirement would erase the shares that the absent holders need to restore it.
So it waits until one returns, is started with an empty disk, or the result expires. `the_old_shares_stay_and_jobs_run_until_enough_holders_of_a_result_return` checks that new jobs run meanwhile.

## New parties without a quorum after the seal (no bug)

From the seal on they are the cluster, and pause like any cluster without a quorum. The old parties cannot resume, since they cannot tell a stopped new quorum from one that is cut off and decides.
What could be fixed is [a seal for parties that were failing already](seal-for-parties-that-cannot-start.md).

## New parties without a quorum before the seal (no stall of any job)

The old parties run all jobs, and only other changes of the members wait. That ends as soon as 2t'+1 new parties start, with any disks, so it lasts for good only if more than n'-(2t'+1) identity keys are destroyed.
They must be destroyed in the second or so between the decision, which needs 2t'+1 ready parties, and the seal, or stop in that second and be destroyed later. The same loss one second later ends the cluster, and no protocol can prevent that.

A withdrawal would need a second signed roster of the same version, or one that skips it. A party or a client that has stored the first would hold a fork of the chain, and could not tell which branch the parties follow.
That risks two epochs that both decide, in order to cover one second of a fault that stays fatal ever after. It was rejected.

## A job that paused after two of seven parties failed at the seal (not reproduced)

`exhaustive_running_jobs_end_without_the_parties_that_fail_at_the_seal` kills, powers off or freezes two parties 0 to 180 ms after the seal, with six staggered reports and programs, and with committees of 5 or the default.
In all 126 runs every job ended and the epoch retired without them. Neither did 36 runs with either randomness mode that added lost or full disks, partitions, or a third party that returns at the seal.
That search found [a delay of 4 s](stopped-dealer-delays-jobs.md) instead. The row stays in the known issues.
