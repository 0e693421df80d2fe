# Final check of the promises, from outside

## Problem

The [first check](promise-check.md) recorded histories of the Rust client only, at up to 16 parties.
Users drive the command line, HTTP and Python, and read fields such as `committee` that no checker tested.

## Method

The check is model-labelled: a language model that wrote none of the product listed the promises, wrote
the scripts and judged the records. The scripts are Python, share no code with the product, and are not
in the repository. They compute each report in integer cents, for mass ties, heavy tails and amounts up to the limit.

| script | what it does |
| --- | --- |
| contract | 109 assertions on the command line: names, JSON fields, exit statuses, the two output streams, idempotence, roles, bad files, thresholds, `up`, `start`, `link`, `down` and `party.pid`. |
| history | Workers run overlapping jobs on 20-150 ms links. Each call takes the command line, HTTP or Python at random. A quarter of the jobs have 3 banks that race the deadline. Each episode kills, freezes, cuts, slows, wipes or restores n-(2t+1) parties for about 7 s; every third kills one party more, or all. |
| handoff | One job at a time, with faults at named members after layer 3. |
| durability | Inputs saved at exactly 2t+1 parties, then t restored disks, t lost disks, or the most different quorum. A pause in mid-job, then a total restart. |
| timing | Each call at 10, 25,000 and 1,000,000 counterparties. |

| promise | test on the records | outcome |
| --- | --- | --- |
| P1: correct | every result equals the cleartext report of its included banks | kept |
| P1: one result per ID | three later fetches, one per interface, equal the first; a restore admits no other parameters or amounts | kept |
| P2 | the included banks are exactly those whose submission succeeded; the durability script at 11 and 31 parties | kept |
| P3 | every job outside an outage, against 3 times the median without faults | kept |
| P4 | `paused` only below quorum; exit 3 and no output; the end within 30 s; `layer` never below an earlier `committed_layer` | kept |
| P5 | banks are refused the result; one party's files hold no planted amount or total | kept; this finds only cleartext |
| a member that dies or lags is replaced | the handoff script | kept |
| a moving job has a committee of 2t+1 | every status | findings 1 and 2 |
| no handoff without a fault | every status before the first fault; bursts of up to 30 jobs | finding 3 |
| the command-line contract | the contract script | kept |

Not checked here: power loss, wrong clocks, corruption, traffic, masks, 100 parties and 300 jobs.
Series and programs had one trial each.

## Runs

All ran on one shared 32-core machine, at a load average of 9 to 138. Times are seconds from due to
result. Jobs had 3,000 counterparties and 6 workers at 11 parties, and 2,000 and 3 at 31. No result was wrong.

| parties, committee | code | calls | results | no fault, median | faults, slowest | end after an outage | findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11, 11 | `6893a9c` | 1,820 | 65 | 2.19 | 3.56 | 3.66 | 1, once |
| 11, 7 | `6893a9c` | 1,351 | 47 | 3.69 | 4.68 | 5.15 | 1 or 2, 10 times; 3, once |
| 31, 31 | `6893a9c` | 962 | 18 | 8.03 | 9.37 | 8.48 | 1 or 2, 45 times |
| 11, 8 | both fixes | 1,788 | 66 | 3.07 | 4.19 | 4.14 | none |
| 11, 7 | both fixes | 1,291 | 44 | 3.55 | 4.64 | 4.74 | one vacancy, see 2 |
| 31, 31 | both fixes | 1,048 | 20 | 5.03 | 7.12 | 9.44 | none |
| 11, 11 | `16cd794` | 1,809 | 66 | 2.07 | 3.34 | 3.49 | none |
| 11, 7 | `16cd794` | 1,342 | 46 | 3.35 | 4.60 | 4.11 | none |
| 31, 31 | `16cd794` | 1,111 | 21 | 4.97 | 9.73 | 3.94 | none |

The last three runs used new seeds. The contract script passed all 109 assertions at `1512429`. There,
one integer program kept its result and took 8.2 s against 7.2 s with four faults, a series carried three
banks' inputs forward, and a committee of 21 among 31 parties replaced a killed and a frozen member.

One job of 4,000 counterparties at `6893a9c`, with its `handoff_count` in parentheses:

| committee | no fault | killed | frozen | cut | 1 s latency | 1 Mbit/s | 4 killed | 4 frozen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 3.38, 3.59 (0) | 3.78 (1) | 3.67 (1) | 4.23 (1) | 3.96 (1) | 4.12 (1) | 3.77 (4) | 4.07 (4) |
| 8 | 2.75 (0) | 2.87 (1) | 3.04 (1) | | 3.03 (1) | | | 3.81 (3) |

## Findings

**1. A moving job showed a committee of 3.** The client took the committee from the answer with the
latest layer. A party that had restarted 0.2 s earlier knew that layer, but only two other members. The
client now prefers the answers that name a quorum. A unit test covers it.

**2. A moving job showed 5 or 6 members for seconds.** Suspected members were left out although the
job depended on them. Commit `2386236` fixed that independently while the first runs were in progress.
One status of 6 remained afterwards, 0.2 s after four parties failed, before the standbys had joined.
That is a real vacancy, and [protocol.md](../docs/protocol.md) now says so. The check still reports it.

**3. With a committee of 7, handoffs occur without an injected fault.** At a load average of 138, 23
of 30 overlapping jobs had one or two. At `nice -n -10` none of 60 had any, so the host had probably
delayed members. On links of 0-500 ms, both jobs had two. The default committee showed none. Replacing a
late member is the design, so only the documentation changed.

**Two mistakes of the check.** It expected 16 parties with t=6 to be refused, which is an allowed pair.
It also expected the process IDs to vanish 0.3 s after `cluster down`. The processes had exited, and
were zombies that the host had not yet reaped.

**Left as it is.** `cluster link` exits 2 on a cluster without link options, and names `--latency-ms 0`.

## Time per call

Seconds for one call to 11 parties on loopback, at `6893a9c` and a load average near 80.

| call | 10 | 25,000 | 1,000,000 |
| --- | --- | --- | --- |
| create: command line, HTTP, Python | 0.08, 0.03, 0.02 | 0.05, 0.04, 0.07 | 1.3, 1.2, 2.1 |
| submit: command line, HTTP, Python | 0.05, 0.03, 0.02 | 0.08, 0.06, 0.07 | 4.6, 3.6, 4.6 |
| submit: JSON rows, a Python mapping | 0.05, 0.03 | 0.09, 0.10 | 3.2, 5.6 |
| `input check` | 0.02 | 0.06 | 2.3 |
| waiting for the report after the last submission | 0.09 | 0.20 | 10.0 |
| fetch: command line, HTTP, Python | 0.03, 0.01, 0.01 | 0.03, 0.03, 0.02 | 1.5, 1.2, 1.0 |
| `job show`, the specification over HTTP | 0.04, 0.003 | 0.02, 0.02 | 1.0, 1.0 |
| a program's outputs: command line, HTTP, Python | 0.02, 0.01, 0.01 | 0.04, 0.02, 0.02 | 0.9, 0.5, 0.7 |
| `cluster start` | 0.03 | 0.03 | 0.4 |
| status, list, cancel, audit, inspect, health; the slowest | 0.03 | 0.03 | 0.06 |

The worst gap is 1 s for a specification or for 200 rows of a job with 1,000,000 counterparties,
because the client downloads and validates the whole list first. It is 0.03 s at the usual size, and
avoiding it needs a list that can be verified in parts, so it stays. With n-(2t+1) parties frozen on
20-150 ms links, `cluster status` took 2.2 s and every other command at most 1.6 s.

## Review of a replaced check

Commit `1646839` lets a simulated job without a no-fault time end more than 30 s after the quorum
returns, as long as its layer advances every 5 s. **Accepted.** P4 bounds the time to resume, and the old
check bounded the time to end, which a long program exceeds without any fault. A job must still have
ended or advanced by 30 s, a later stall of 5 s fails, a job that never ends fails, and jobs with a
no-fault time keep their limit. It is looser in one respect: progress is measured against the previous
status and not the highest layer, so a job that repeats layers is caught only if it never ends.
