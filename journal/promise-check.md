# Checking the promises on real processes

## Problem

The simulator replaces TLS, the disk and the scheduler by their contracts, and runs at most three jobs.
Nothing had compared what real clients see, under load and faults, with what the documents promise.
This check was written from the promises, separately from the product.

## Method

`quorate-bench chaos` records the clients' history under random faults; [testing.md](../docs/design/testing.md)
describes it. Two shell sessions of about 60 commands in all covered the rest of the command line, on
11 parties with 20-150 ms links, once with a committee of 11 and once of 8.

| promise | checked by | outcome |
| --- | --- | --- |
| P1: a result is correct | every result against a cleartext computation over the admissible inputs | kept |
| P1: one result per ID | a second fetch by a new client; IDs created again before and after deletion | kept |
| P2: saved at 2t+1 | the bundle's files counted on the disks when a submission returns | finding 6; `fsync` itself is not visible here |
| P2: survives t lost disks | every saved input is in the result; a result served by 3 wiped and 4 absent parties | kept |
| P3 | each job against the slowest of its size without faults | findings 2, 3 and 4 |
| P4: resumes in 30 s | outages below quorum; total restarts with the most different quorum | kept |
| P4: from the committed layer | every status against the earlier ones | kept; finding 5 |
| P5 | planted amounts, totals and a bit plane searched in all files and logs; banks ask for results | none found; traffic was not searched |
| no step waits for a named party | random victims; exactly 2t+1 parties until all jobs end | kept |
| a cut link inside the only quorum | its own episode | kept; jobs took up to 9.6 s against 4.2 s |
| repeated, conflicting, replaced and late submissions | the history, and the command line | kept |
| every call gets its answer | a timeout of 150 s | finding 1 |
| a damaged party recovers by itself | readiness within 30 s | kept |
| exit statuses, roles, policies, thresholds, `paused`, too few inputs, cancellation, stale inputs of a series | the command line | kept |

Not checked here: power loss, wrong clocks, corrupted memory, the ranks of the masks, the stated size
limits, bounded memory, HTTP and Python.

## Runs

All ran on one 32-core machine that was also compiling, with a load average of 35 to 290. No result was
wrong. The runs used successive commits.

| parties, committee | options | results | faults | violations |
| --- | --- | --- | --- | --- |
| 11, 11 | 1 min, seed 1 | 285 | 15 | none |
| 11, 11 | 5 min, seed 2 | 807 | 60 | finding 1; finding 3, once |
| 11, 7 | 4 min, seed 3 | 477 | 35 | finding 2 |
| 11, 7 | the same, after its fix | 665 | 21 | finding 3, twice |
| 11, 7 | 5 min, seed 3, `nice -n -15` | 767 | 47 | none |
| 11, 8 | 3 min, seed 5, 12 jobs, scale 6 | 226 | 42 | none |
| 16, 16 | 4 min, seed 4, 10 jobs, scale 0.1 | 214 | 77 | none |
| 16, 16 | 200 s, seed 2, 15 jobs, scale 0.3, `nice -n -15` | 167 | 56 | none |
| 7, 7 | 40 s, 10 jobs, scale 0.1, `nice -n -15` | 62 | 5 | none |
| 7, 7 | 1 min, `--dealt`, `nice -n -15` | 231 | 7 | none |
| 11, 7 | 4 min, seed 6, `nice -n -15`, after all fixes | 836 | 37 | none |

The load also inflated the no-fault times, to as much as 18 s at 16 parties, which loosens the limit of P3.
Two runs of 8 minutes had idle machines, before the fixes of findings 4 and 6. No result was wrong.

| parties, committee | results | faults | violations |
| --- | --- | --- | --- |
| 11, 7 | 1,673 | 98 | finding 6 |
| 11, 8 | 1,685 | 118 | finding 4, twice |

## Findings

**1. A request that raced with a deletion waited until its timeout.** Six parties answered a repeated
`job create`, and the others already had the tombstone. The client needed seven answers or seven
refusals, and never asks a party again that has answered. One tombstone is final, so the client now
reports the first.

**2. With a committee below n, jobs ran one at a time.** Seven healthy parties remained, and jobs took
up to 28 s, nearly all of it at layer 0. Only unsuspected standbys were recruited, so one suspected party
left every job a member short. The rule that gives the first job every party moved that job alone. The
party joined it late, was suspected again for that, and so the stall continued. The first guess
was the party with a full disk, which the episode also had; the simulator reproduces the stall
without one. Suspected parties are now recruited last instead of never, and a member is not late before
it has had time to answer. With the fix, no job that fell due in the same episode took over 9 s.
The two changes were not measured separately.

**3. An overloaded host looks like a violation of P3.** Three jobs took 3.05 to 3.3 times their no-fault
time with at most two faults active. In those seconds the parties logged event loop stalls of 0.25 to
1.1 s, and deleting one data directory took up to 50 s. The limit stays as it is. The seed of the last two
passed at a higher scheduling priority, where a sampled party logged 1 stall instead of 44. That points to
the host, but does not prove it: P3 needs an idle machine.

**4. The check gave some random programs a no-fault time of zero.** The history takes the return of the
last submission as the due time, and a program of few rounds can end before that. With one sample per
round count, any later job then failed. Such a class now takes at least the time of a program with no more
rounds that its deadline made due, which is an exact time, and is skipped if there is none. The limit for
reports is unchanged. On an idle machine, two programs that took 1.1 and 1.4 s had been held to a no-fault
time of 0.3 s, while the 11 programs that a deadline made due without faults took 0.54 to 1.61 s. That history
passes the corrected check.

**5. One damaged disk turned off the check of committed layers** for the whole history, and so for every
long run. It now excuses only the jobs that existed during the damage.

**6. An input was saved with six copies.** A party acknowledged an upload without writing it if its index
already listed the digest. One of the seven signers had lost files to corruption 45 s earlier, in an episode
that had ended, and the input had a part of one byte, which repeats across jobs. The history does not name
the disk that lacked it, but the code allowed exactly this, and a test now covers it. Programs and counterparty lists repeat
too. An upload now always overwrites the stored copy, at the price of writing a shared list once per job.

**7. The check of P4 demanded the end of a job within 30 s** if it had no no-fault time, while the promise is
its resumption. A simulated program of about 60 rounds resumed 6 s after quorum returned and ended after 31 s.
Such a job may now outlast the 30 s only while its status shows a later layer at least every 5 s, up to its
result. It must therefore have resumed by then, and any later stall still fails. Jobs with a no-fault time
keep their limit.

**Left as it is.** After a total restart, `committed_layer` can show less than before, until the parties have
exchanged their positions. `layer` never fell below an earlier `committed_layer`.

## Two replaced tests

**The rollback limit of the registers' randomized test** changed from "at any instant" to "in the course
of one sync" ([register recovery](register-recovery.md)). The old test was wrong. Let A be rolled back and
syncing. B is rolled back, answers A, and recovers from C; then C is rolled back and answers A. Only two
parties are ever behind at once, yet A sees exactly what it sees in a restart of all parties with slow
messages, where P4 requires it to finish. The new test still injects up to 4t+1-n faults, and up to 2t if all
are detected. It keeps counting a party until every sync in progress has ended, so it draws somewhat fewer
rollbacks than the guarantee allows. A party that knows its own damage could wait for synced sources, which
would close the recorded trace but not this one. The guarantee is weaker than "at a time" suggests, and the
threat model says so.

**The rolling wipe** (`every_party_in_turn_loses_its_disk_during_one_job`) is stricter than before. It still
wipes all 11 parties within one job and asserts at each step that the job is running. The job is five times
as large, and each step must now open a layer with only six intact parties up, so a wiped party has to
compute. The same commit expects `paused` instead of a timeout from the status of a cut-off bank. That is
right: the bank reaches its own party, and below quorum the status comes from the reachable parties.

## Runs on idle machines

Each ran alone on an 8-core machine, with 30 overlapping jobs. No result was wrong.

| commit | options | results | faults | violations |
| --- | --- | --- | --- | --- |
| before `4b6f2b4` | `--duration 1h --seed 1` | 9,940 | 925 | none |
| `46c4f84` | `--duration 1h --seed 4` | 10,889 | 947 | none |
| `1512429` | `--duration 5m --seed 6 --parties 16` | 459 | 40 | a party did not restart |
| `1c58417` | the same | 791 | 51 | none |
| `1c58417` | `--duration 8m --seed 2 --committee-size 7` | 1,684 | 97 | none |
| `1c58417` | `--duration 8m --seed 3 --committee-size 8` | 1,690 | 118 | none |

That machine's ephemeral ports start at 16,384, so an outgoing connection could take the port of a stopped party, and
its restart failed with "address already in use". A local cluster now reads the range and avoids it.

## The check of release 0.2.0

This check is model-labelled. Its model wrote none of the product, except the fix of finding 8. Each organization had its own machine of 2 cores, with
round trips of 40 to 280 ms and an optimized debug build. Tunnels carried the traffic and used those cores too, and the processors differed by up to a factor of 2.
A script on each machine recorded every `quorate` command. Three rows of each input encode which of six files a bank sent, so a result names its inputs.

Nine bursts ran 30 s apart: reports of 3 to 40,000 rows, a top-k program, and two series with silent banks, an amendment and restatements. From the second burst on, up to
n-(2t+1) parties had a fault, starting 3 s before to 8 s after the submissions: killed, frozen with their clients, cut off, at 10 or 1 Mbit/s, with a lost, restored or corrupted
disk, read errors, or a clock step of up to 400 days. All parties restarted once. A fifth of the submissions had a short timeout or were killed, and were followed by other amounts.
After the archiving, t further parties lost their volumes, and every result was fetched again.

| parties | finished jobs on `5c69d8c`, then with the fix of finding 8 | results | saved inputs | receipts and certificates | wrong or lost |
| --- | --- | --- | --- | --- | --- |
| 11 | 91, 90 | 499 | 1,791 | 2,790 | 0 |
| 16 | 62, 62 | 342 | 1,778 | 2,738 | 0 |
| 31 | 37, 37 | 210 | 2,045 | 3,062 | 0 |

The second round's code is that of `bcc31c5`, except for two lines that format tables.

| promise | checked by | outcome |
| --- | --- | --- |
| P1 | all rows against a cleartext computation, with ties; one result and one plan per ID | kept |
| P2 | each acknowledged input is in the result, and no refused or superseded one | kept |
| P3 | the time from due, against the first burst | findings 8 and 9; otherwise reports of 40,000 rows took at most 2.5 times as long |
| P4 | four power losses at all parties, during submissions and computations | kept; see below |
| carried inputs, restatements | each bank's file against that of the earlier occurrence | kept; finding 10 |
| an archived job answers every command | results, status, repeated and late submissions, `audit verify` | kept |
| a damaged party recovers by itself | its metrics | ready within 3.3 s |
| the memory budget of 1 GiB | sampled every second | at most 945 MB budgeted and 1,042 MB resident |
| a lost host | machines destroyed under load at 11 and 16 parties, and replaced by the manual | repaired within 6 s; each then served in a quorum without slack |
| a new address, a rolling restart, a new roster, more than 2t damaged disks | the manual's commands, at 11 parties on one machine, without systemd | kept |
| the upgrade from 0.1.0 | the changelog's steps at 11 and 16 parties on one machine, with live series, half-submitted and running reports and programs, and a party left on 0.1.0 | kept, also after archiving and t lost volumes |

After a power loss, the last of 30 reports at 11 parties ended 27 to 37 s after the restart, against 15 s from the submissions without a fault; the cores were saturated.
8 reports at 16 parties took at most 18 s, and 3 at 31 parties 14 s.

Not checked here: P5, the reuse of masks, corrupted memory, report sets, HTTP and Python.

**8. One slow dealer paced every job.** With 3 of 16 parties down and one at 10 Mbit/s, four reports took up to 26.6 s on one machine, against 5.0 s.
The 13 responsive parties were exactly the dealers of two [parts](../docs/design/dealing.md#parts), so a claim needed the slow one or a third part. Each peer's third part counted as
progress and restarted the others' timers, so the parties dealt it one after another, over 15 s. The first guess, that the slow dealer's corrections restarted them,
was dropped on reading the code. Every later segment then waited again.

The timer now ignores further parts, and a job remembers the dealers that missed its last claim. The same reports take 4.3 to 6.8 s. The changes were not measured separately.
Four reports without faults dealt 167 to 223 MB in 11 runs before the fix, and 167 to 193 MB in 8 of 9 runs after it. The ninth dealt 355 MB on a saturated host.
The likely cause is a bug of `bcc31c5`: a party that saw no quorum dealt all parts at once. Dealers that the router suspects are left out only for due jobs, because three of eight runs
dealt two thirds more when open jobs left them out too. That bug may explain those runs as well.

**9. Successive faults after a total restart still exceed P3 at 16 parties.** Jobs that became due 15 to 17 s after the restart of all parties took up to 22 s, against 3.8 s.
Meanwhile one party was slow, three more stopped and returned, and one was cut off. Four of the jobs went through two further epochs each. This is open.

**10. An input has the time of its client's clock.** A bank whose clock was 400 days behind made `job restate` refuse an occurrence within its window. No party checks that
time, so by the code a clock that is ahead extends that bank's own window. A cut link also left `due_at` 16 s before the job stopped collecting. The manual now says whose clock counts.

**11. Above 13 parties, a bank at 10 Mbit/s misses deadlines of 25 s.** At 31 parties, one of its submissions was still running after 170 s, the last 60 of them at 1 Mbit/s,
although its job had closed after 27 s. At 16 parties its median submission took 11 s in the first round and 17 s in the second, against 5 to 6 s at 11 parties.
On one machine, the fix of finding 8 did not change such a bank's times. This is open.
