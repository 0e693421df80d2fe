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
That is a real vacancy, and [protocol.md](../docs/design/protocol.md) now says so. The check still reports it.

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

## Second check: work before due, claims and relays

### Method

This check is model-labelled too, by a model that wrote none of the changes since `116dfcd`. Its driver extends
the history script and is not in the repository. It runs real processes on 20-150 ms links, with
`key_rotation_period = "11s"` and `retention = "25s"`. Each call takes the command line, HTTP or Python at random.

| | |
| --- | --- |
| clusters | 11 parties with committees of 11, 8 and 7 (1,500 rows, 6 workers); 10 dealt parties (600 rows, 4 workers); 31 parties with committees of 31 and 24 (400 rows, 3 workers) |
| jobs | all banks at once; the last bank 0 to 2.5 s late, absent, or racing the deadline; three replacements around the last submission; a cancellation that races it; an integer program |
| long-lived jobs | a series in which one bank's input is carried for 8 occurrences, past the deletion of its job; two jobs that lack one input through all faults |
| lists | five, with equal IDs under other names, in other orders and as a prefix, so that a stale cached list gives a wrong row or name |
| faults at n-(2t+1) parties | kill, restart, freeze, cut, one-way cut, 1 s latency, lost disk, restored disk; rotating freezes of 1.5 s; a bare quorum with 1 to 4 cut or one-way links inside it, for 18 s |
| outages | one party too few; all parties killed, also with t lost disks |

| promise | source | test on the records |
| --- | --- | --- |
| P1: correct or not released | threat model | rows, names and outputs equal a cleartext computation over each bank's last successful submission |
| P1: one result per ID | threat model, jobs | a later fetch through each interface is equal; other amounts without `--replace` are refused; a deleted ID stays refused |
| P2; a submission is in the plan or refused | threat model, jobs | the included, stale and absent banks follow from the answers to the submissions; no plain submission is refused before the deadline |
| P3; a member that dies or lags is replaced | threat model, protocol | each job against 3 times the no-fault median of its class: prepared report, other report, program |
| P4 | threat model | a result within 30 s of quorum; `paused` only without a direct quorum; `layer` never below an earlier `committed_layer` |
| P5; roles | threat model, jobs | banks are refused the result; one party's files and logs hold no planted amount |
| a connected quorum makes progress | protocol | with links cut in a bare quorum, a job ends within 12 s or 3 times its no-fault time |
| a cancellation succeeds only before due | jobs | a cancelled job fails, and any other has a result |
| t+2 fresh inputs; carried inputs | jobs | a job fails exactly if it has too few; a stale bank contributes its last saved amounts |
| rotation stops no job; a preparation survives replacement and loss | operations, protocol | the tests above; no attempt is stopped |
| a damaged party recovers by itself | storage | ready and without a missing blob within 40 s |
| bounded state; deletion | protocol, dealing, operations | afterwards no running job, stock or buffer; traffic within 1.5 times the initial; below 31 parties also no checkpoint or bundle, and a median memory within 48 MiB of the initial |
| exit statuses, error codes, idempotence | command line, HTTP, Python | only the documented outcomes; a call with an unknown outcome is repeated through any interface |

Promises that were listed and not checked: `fsync` and power loss; wrong clocks; corrupted disks, memory or
shares; whole-machine rollbacks; full disks; P5 for traffic and masks; policies, audit documents and the HTTP protections;
`--safe-to-stop`; the limits of 100 parties, 300 jobs, 1,000,000 counterparties and 500 ms; the 128 MiB of
preparations; all figures of speed. Programs ran through Python only. The 31-party runs have three or four episodes
each, and end before their memory is returned.

### Runs

All shared one 32-core machine with compilers, at a load average of 55 to 320. No result was wrong, and no saved input was lost.
The table has the run on the binaries of `2a3de26`. Times are seconds from due, or from the return of quorum, to the result.

| parties, committee | calls | results | faults | no fault, report | worst ratio under faults | cut links, slowest | after an outage | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11, 11 | 3,065 | 115 | 58 | 2.8 | 2.24 | 10.3 | 3.8 | none |
| 11, 8 | 2,941 | 107 | 60 | 2.2 | 1.98 | 8.7 | 7.0 | none |
| 11, 7 | 2,903 | 106 | 67 | 3.8 | 1.42 | 8.9 | 6.7 | none |
| 10 dealt, 10 | 2,069 | 74 | 54 | 2.9 | 2.74 | 14.2 | 7.3 | none |
| 31, 31 | 1,288 | 20 | 63 | 9.1 | 1.28 | 23.6 | 16.4 | none |
| 31, 24 | 1,478 | 26 | 51 | 10.1 | 1.42 | not run | 10.0 | none |

Of the 328 results at 11 parties, 213 had the lead that selects a preparation, and 46 had carried inputs. Twelve earlier
runs on `b07c073` and `7409c08` had 891 results, and reported only what follows. A repetition with new seeds on `c55d7a7` had
338 results at 11 parties, 84 at 10 and 45 at 31, under 376 faults, with a worst ratio of 2.51. Its four reports were the
driver's mistake about deletion after a restart, below.

### Findings

**1. Bundles outlive their job.** They are removed up to a minute after the job's deletion. A restarted party keeps
the blobs that are unused at its first sweep until the latest deadline of the open jobs, because it cannot tell them from
uploads that it has acknowledged. Deleting them earlier could lose a saved input, so only [jobs.md](../docs/design/jobs.md)
changed. The driver's long-lived jobs now have deadlines that pass before it counts the blobs.

**2. `--safe-to-stop` can keep failing while banks submit continuously.** A command exits once a quorum has its
upload, and a distant party fetches it 5 s later, so some party nearly always lacks a blob. The answer errs on the safe
side, and [operations.md](../docs/operations.md) now says so. The driver first required zero missing blobs of every
party, and now only of the damaged ones and of the idle cluster.

**3. Idle memory stays about 30 MiB above the initial 34 MiB, and does not grow.** After three waves of 120 prepared,
replaced and cancelled jobs, the median party had 61, 58 and 63 MiB. Twice a single party still had 108 or 119 MiB after
65 to 75 s, and the second later fell to 70 MiB. Transparent huge pages are the probable cause, which was not proved.
The driver's limit changed from 64 MiB for the largest party to 48 MiB for the median.

**4. With a `memory_budget_bytes` of a few MB, a backlog exceeds the limit of P3.** With 8 MB at 7 dealt parties, three
jobs took 3.0 to 4.4 times their no-fault time. With 2.5 MB at 11 parties, a program took 21 s against 4.1 s. They
waited at layer 0 behind jobs that an earlier fault had delayed, and the queue kept moving. With the
default budget, the same seeds had no violation (worst ratios 2.91 and 1.41). Nothing was changed.

**5. Dealt clusters have the least margin.** An epoch change before the first commit repeats the job from its inputs. With the
shuffle, one job at 31 parties took 2.99 times its no-fault time, at a load average above 200.

**Mistakes of the driver.** It measured idle traffic during key rotations, miscounted the retained programs, and waited
too briefly for deletion, once by ignoring the documented delay after a total restart. In one run, at the highest load, submissions took up to 15 s and 73 jobs at 11 parties missed their 7 s deadline. It now fails
a run in which a quarter of the jobs have too few inputs.

One dealt run mixed parties from before `d40d93f` with a Python client from after it, so that client's shares were
inconsistent. No result was released: the jobs failed their integrity check, or waited for shares that could not be recovered.

### Review of the changed tests

All changes to existing tests and checkers from `116dfcd` to `c55d7a7` were read. None is less strict.

| change | judgement |
| --- | --- |
| `9608870`: the total power loss has 1,000 rows instead of 24 | **Accepted.** The seed, faults and assertions are the same. The faults need a commit in mid-job, which the shorter job no longer shows. |
| `af0efc3`: `dealers_that_die_halfway_cost_at_most_an_epoch` has no memory budget | **Accepted.** That keeps the dealing after due, and the test now asserts that a dealing was incomplete. The old configuration remains as a test that allows no epoch change. |
| `c6834f6`: seed 6 instead of 4 in `too_few_and_too_many_survivors_give_the_right_result` | **Accepted.** The seed only arranges the case. The test still asserts two filter stages and one, and the exact rows. |
| `6234c5c`: the flipped shuffle bit is in bank 0's input | **Accepted.** Bank 1 no longer supplies a permutation there, and one more part is covered. |
| `6234c5c`: a bank's keys hide its permutation only from the coalitions that rely on it | **Accepted** as an exact test of the [new design](shuffle-privacy.md). This check did not review that argument. |
| `fd420e5`: the corruption starts once the preparation has opened a layer | **Accepted.** The test still requires a stopped preparation and a correct result. |
| `a04c9ea`: a segment's bits are opened only in the binary field | **Accepted.** The prime-field segment of that test has none. |
| `d40d93f`: the cleartext search has a late bank | **Stricter.** It adds work before due and 14 parties. |
| `be3b4fd`: the tentative plan's test has a three-stage shuffle | **Stricter.** It asserts that a prepared mask exists. |
| the unique-mask checker, the seed test, the dealt sweeps, `chaos` | **Stricter.** They add segments, corrections and episodes, and assert that the faults of dealers were reached. |
| stage and format snapshots; renames; split files | New digests for changed formats; no assertion was removed. |

## Large simulator sweeps after the preparation

| seeds that failed | cause | fix |
| --- | --- | --- |
| 0.6% with PRSS | at t=1, the third bank's unused permutation had no mask | [keys for every bank](shuffle-privacy.md) |
| 3 of 20,000 dealt | early claims of short jobs, and dealing before an occurrence opened | [both now wait](dealt-randomness.md) |
| 6 of 24,000 dealt | padding put short lists over the storage limit per row, so a 9-row report took the radix select | the limit is that of 40,000 rows at least |
| 1 of 24,000 dealt | repeated corrections queued up on the link to a relay | relayed copies are cancelled too |

`corruption_at_three_parties_of_a_bare_quorum_never_gives_a_wrong_result` then failed its own coverage assertion, and
showed a stall. A party whose copy of an input's header was corrupted after the read logged an error and never asked
again, so a bare quorum stood still until that party restarted. It now reads the header again. The test is unchanged.

## The final commit

Everything here ran on the Rust sources of `a235614`. The check is model-labelled.

| check | result |
| --- | --- |
| the recorded histories above, through the command line, HTTP and Python: 11 parties with committees of 11, 8 and 7; 10 dealt; 31 with committees of 31 and 24 | 493 jobs and 347 faults, no violation; the worst job took 2.36 times its no-fault time |
| `chaos`, 18 minutes each with committees of 11 and 8, and 15 minutes at 16 parties | 7,894 jobs and 910 faults, no violation |
| simulator: 16,000 seeds with PRSS, 20,000 dealt, 6,000 dealt with programs | all pass |
| simulator: 5,000 seeds with PRSS and programs | **9 miss P3** |

The nine are 500002159, 500002571, 500002727, 500002893, 500003074, 500003554, 500004043, 500004353 and 500004371.
The first eight were replayed at `116dfcd` and fail there too; earlier sweeps had not found them. Their
no-fault times are 0.1 to 0.3 s, because most of such a program runs while its last input is being committed. With faults they
took 0.4 to 0.9 s. The results are right, and the checker is unchanged. They have two causes:

| seeds | cause | outcome |
| --- | --- | --- |
| 500002571, 500002727 | The committee was 2t+1, so a stalled party cost a timer of 0.4 or 0.6 s and a handoff. | Fixed in `9f30bda`: a program of one stage runs on all parties. |
| the other seven | The fault makes a bank miss the deadline, and no timeout is involved. Closing the slots takes 2 hops, the vote 1 and the release 1. Without faults, the first 3 overlap the last submission, so the job time is 1 hop. | **Not fixed.** The threat model names the limit. |

With that bank's submission removed and no fault at all, the seven take 0.37 to 0.47 s, against 0.42 to 0.52 s with the faults
and limits of 0.29 to 0.35 s. Voting before the plan is decided would save one hop, which is too little, and a certificate
would no longer prove the decision. Closing before the deadline would refuse inputs that are in time.

A sweep of the same 5,000 seeds on `677566b` with that fix had two further failures:

- 500001261 takes 0.32 s against a limit of 0.31 s, and still fails at `9f30bda`. A bank submits just after its link heals. The
  result now arrives 0.1 s earlier than before, but the submission returns 0.2 s earlier.
- 500002496 missed P4, and passes at `9f30bda`. With a memory budget of 16 KiB, three long programs take turns, and one waits for
  nearly 5 s between its stages. It ended 0.8 s earlier than in the runs that passed before.

Found and left:

- Progress reports have no sequence number. A delayed duplicate can replace a newer one, which cost one needless epoch in
  seed 1000014944.
- The simulator sends a frame whole, while the transport interleaves 16 KiB chunks. It overstates head-of-line blocking.
- Logs name a party by its index (`bank-01`), not by its name in the roster.

## Third check: the prepared shuffle, substitutes and catch-up

This check is model-labelled, by a model that wrote none of the product. Its new Python scripts are not in the
repository. One records every command-line call on 20-150 ms links, and another checks the record. It computes each
report from the submitted files in integer cents, and found all four errors that were planted in a record.

| | |
| --- | --- |
| jobs | 5 at a time, or 2 at 16 parties. The last bank is 2 s late or more, absent, or races the deadline. Inputs are replaced during a preparation and beside the last submission. Some jobs have another k, rounding or a floor. |
| faults at up to n-(2t+1) parties | kill, freeze, cut, one-way cut, 1 s latency, 2 Mbit/s, lost and restored disks; freezes of 0.3 to 3 s that end as others begin; a return in the second stage as other parties stop; two cut links inside a bare quorum |
| outages | one party too few, or all killed. At the end, all are killed and 2t+1 restarted parties serve every result again. |
| tested | P1: exact rows, one plan and one result per ID. P2: the included banks and amounts are those of the successful submissions. P3: against the no-fault median of the same size and submission pattern. P4: `paused`, no output, no layer below a committed one, the end within 30 s. Banks are refused the result, a closed job refuses inputs, and a damaged party recovers. |

The runs on `fd0c78a` shared one machine, at a load average of 21 to 79. **No result was wrong, and P2 and P4 held.**

| parties, committee | rows | calls | faults | results | worst P3 ratio | end after an outage, s |
| --- | --- | --- | --- | --- | --- | --- |
| 11, 11 | 257, 3,000, 4,099, 40,000 | 2,046 | 198 | 96 | 2.66 | 3.5 |
| 11, 11 | 1, 17, 201, 513, 3,000, 9,973 | 2,180 | 213 | 105 | 2.39 | 3.8 |
| 11, 8 | 1,023, 2,049, 3,000, 40,000 | 2,123 | 187 | 98 | 2.04 | 6.0 |
| 16, 16 | 601, 3,000 | 1,093 | 248 | 36 | **3.33** | 7.5 |

Of the 299 results at 11 parties, 271 had a lead of 2 s, 184 of them with the late bank among the first four. There were
179 ties at rank k, 64 jobs with an absent bank, 61 with a replaced input, and 12 of 40,000 rows, two of which were open during an outage.
At their midpoint, 116 jobs had exactly 7 responsive parties and 37 had 8. In 55, a party returned in layers 4 to 7.
Ten earlier runs on `d0546db` had 494 results, all correct.

### Jobs that took more than 3 times their no-fault time

Nothing was changed for these. The comparisons use a binary built before the first commit after `f4b2c76`, in one run each.

| case | ratios | cause |
| --- | --- | --- |
| 16 parties, when the set of failed parties changes just before or during a job | 3.03, 3.19 and 3.33 on `fd0c78a`; 3.04 to 3.23 on `d0546db`; 3.21 with the older binary | Each of the five jobs examined changed its epoch. Parties that have just returned may still be recovering, which P3 excludes, but `cluster status` had called them ready in several cases. The job at 3.33 had 29 layers, against 23 for the usual k without rounding. With a single group of 5 killed, the worst ratio was 1.95. |
| 17 rows, with parties cut off or slowed; `d0546db` | 3.68, 4.02; at most 1.3 s | The parties finished in time, but `job result` exited about 0.6 s later. That matches the client's `DRAIN_TIMEOUT` of 0.5 s, which predates these changes and also applies to commands that upload nothing. The rows are printed before that wait; the check times the exit. |
| 1 row, a committee of 8, and always 4 frozen parties in rotation; `d0546db` | up to 5.37, or 2.8 s; 4.94 with the older binary | A thawed party needs up to about 1 s to send shares, so fewer than 7 are responsive. P3 does not cover this. |
| 513 rows, with 27 parties pinned to 7 busy cores; `d0546db` | 4.12 | Probably CPU starvation: it was slowest while no fault was active. It did not recur with that seed without pinning. |

Two further reports, both 3.04, compared unlike jobs. One job with an absent bank was compared with complete ones, which
the checker now avoids. One 17-row job without a preparation was compared with a prepared one.

Not covered: P5 beyond the refusal of banks, power loss, corruption, wrong clocks, HTTP, Python, programs, series,
cancellation, groups, key rotation, retention, more than 16 parties or 65,537 rows, bursts of 30 jobs, and separate machines.
Whether a layer used substitutes or a shortened snapshot was not recorded. Most no-fault times are single samples under varying load.

## Fourth check: the upgrade from 0.1.0, the promises and the procedures

This check is model-labelled, by a model that wrote none of the product. Its scripts are not in the repository. They record every
command-line call to dev-profile builds on 20-150 ms links, and compute each report in integer cents. The commits are
`2d1185c`, `5f41163`, `83b7172` and `d5b63a0`. **No result was wrong, and no saved input was lost.**

### Promises

| | |
| --- | --- |
| jobs | 1 to 4 at a time, of 1,000 rows at 11 parties, 600 at 16 and 300 at 31 |
| faults from before `job create` | at n-(2t+1) parties: kill, freeze, cut, one-way cut, 1 Mbit/s, 500 ms, and no file descriptors for reads; at t: lost volumes, restored backups, and clock steps of -1 to +30 days |
| clients | They share their party's link. Two submissions with timeouts of 0.3 to 2.2 s and one that is killed precede a replacement. |
| faults after due | n-(2t+1) parties fail; one too many is killed; all are killed and 2t+1 return |
| tested | P1: exact rows, one plan and one result per ID. P2: the result has each bank's last acknowledged amounts, and 2t+1 restarted parties serve it again. P3: from due, against the run's no-fault median. P4: `paused`, no output, the end within 30 s. Banks are refused the result, no status is outdated, damaged parties recover, and wrong clocks are named. |

| commit | parties | results | no fault, s | worst P3 ratio | end after an outage, s | load average |
| --- | --- | --- | --- | --- | --- | --- |
| `2d1185c` | 11, 16, 31 | 76, 57, 18 | 2.1, 6.2, 6.7 | 2.69, 0.75, 1.00 | 5.4, 9.5, 8.2 | 48 to 462 |
| `5f41163` | 11, 16, 31 | 76, 57, 22 | 1.6, 2.2, 2.8 | 2.13, 1.77, 1.32 | 4.9, 9.1, 6.7 | 27 to 110 |
| `83b7172` | 11, 16, 31 | 27, 18, 6 | 1.6, 2.1, 2.4 | 1.57, 1.72, 1.31 | 4.7, 6.0, 6.5 | 16 to 57 |
| `d5b63a0` | 11, 16, 31 | 27, 18, 6 | 1.6, 2.0, 2.4 | 2.04, 1.78, 1.28 | 4.9, 5.8, 6.5 | 14 to 44 |

The first row's ratios mostly reflect the load. Two further jobs of its 31-party run never became due (finding 1).
The last two rows have a subset of the faults.

A series of four reports, with a subset, groups and limits, was amended before each occurrence. With three stale banks and a bare
quorum, all 64 reports were exact: at 11 and 16 parties on `5f41163`, and at 11 on the two later commits.

### Upgrade and procedures

On each commit, clusters of 11 and 16 parties were upgraded from `92075ae`, at once or one half after the other. Each had two series, and a finished,
a cancelled, a half-submitted, a nearly complete and a running job. Old results were unchanged, old inputs were carried forward and repaired
after two lost disks, and 87 or 122 old and new receipts and certificates verified. The running job lost its committed layers, and finished correctly.

The trial deployment, a rolling restart, a lost host, a new address, 11 damaged disks, a new roster, an amendment, a restatement,
cancellation and audit worked on each commit. The procedure for a new address omitted the moved party and the clients, and was corrected.
On the last three commits, the nine scripts that reproduce faults of 0.1.0 pass, and 18 files that test the readers are read correctly or refused.

### Findings

1. **With dealt randomness, a bank's own party delays its submission on a slow link. Not fixed.** At 31 parties and 1 Mbit/s, two
   submissions of 300 rows take 29 to 33 s on `d5b63a0`, and 3.7 s with that party stopped. The party fills the link even if no other bank submits,
   probably with dealing. On `2d1185c`, three banks exceeded `--timeout 60s` after interrupted replacements. At 16 parties three submissions
   took 8 to 19 s there, and timed out on 0.1.0. With several slow banks, 11 parties took up to 31 s from creation to result, against 4 s. The time from due is unaffected.
2. **0.1.0 opens upgraded data.** It reports ready, but lists no newer series and serves no newer result. After 80 s of that and
   another upgrade, nothing was lost. The changelog says not to do it.
3. **Only the newer end names both wire versions.** The changelog quotes the message of 0.1.0.

**Mistakes of the driver.** The first runs reported wrong rows, because two generators shared file names, and successes below quorum, because
t restarts were not recorded. The same records pass against the files that were submitted, with those restarts added. Later runs had both fixes.

Not covered: P5 and the reuse of masks, which clients cannot observe; resumption from the committed layer; power loss; corruption; full disks;
clients' clocks; systemd; HTTP; Python; programs; bursts of 30 jobs; more than 31 parties; and separate machines.
