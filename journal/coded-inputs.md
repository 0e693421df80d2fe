# Coded inputs

## Problem

Every party received, stored and expanded every input whole. At 250 banks that was 78% of the bytes of a job, and at 100 parties a bank uploaded 67 explicit shares, 21 MB.
A report only adds its inputs, so they do not need degree t. [The manual](../docs/design/coded-inputs.md) has the rules; this page has the choices, the figures and what remains.

## Figures

`quorate-bench hourly --jobs 4`, with and without `--coded-inputs`, alternately on 32 idle cores. Medians of three runs, per party and job. The wait is that of the last job, with its range.

| | wait, s | CPU, s | received, MB | retained, MB |
| --- | --- | --- | --- | --- |
| 11 banks | 3.1 (3.0 to 3.5) → 3.2 (3.2 to 3.2) | 0.71 → 0.73 | 25.6 → 24.8 | 4.0 → 1.6 |
| 250 banks | 9.6 (8.4 to 11.0) → 7.8 (7.7 to 8.3) | 3.28 → 2.35 | 100.8 → 55.1 | 82.6 → 28.1 |
| 31 parties | 7.9 (7.7 to 8.1) → 8.4 (8.1 to 8.5) | 1.90 → 1.82 | 85.1 → 74.0 | 7.6 → 3.0 |
| **a further bank** (first two rows) | | 10.8 → 6.8 ms | 0.315 → 0.127 | 0.329 → 0.111 |

The bytes of a further bank meet their target of 0.14 MB. [Its CPU time](input-segments.md#with-coded-inputs) misses that of 3 ms.
With fast links and few banks the form gains no time, because the reduction adds hops.

**The default is counted, not measured.** At 11 parties the reduction costs 1.5 MB and a hop of 0.1 s more than degree t, and a bank saves 0.19 MB. At 600 Mbit/s a lone job
so gains from about 50 banks on, and 30 overlapping jobs from about 12. The limit of 32 lies between them, and leaves the usual 11 banks their spare copies. With d = 1 nothing is saved.

`measure_coded_inputs` of `quorate-api`, 40,000 rows, in the optimized test build on one core of a loaded machine. The better of two runs:

| parties | upload, kB | header + piece, kB | client, ms | gateway, ms | a party's receipt + sum, ms |
| --- | --- | --- | --- | --- | --- |
| 11 | 322 | 2.1 + 107 | 4.4 | 0.16 | 0.53 + 0.55 |
| 16 | 589 | 1.5 + 107 | 2.9 | 0.22 | 0.23 + 0.21 |
| 31 | 615 | 2.8 + 58 | 4.6 | 0.27 | 0.20 + 0.18 |
| 100 | 642 | 8.7 + 19 | 9.4 | 0.63 | 0.21 + 0.19 |

Over all rows, 43% of that time is X25519 and Ed25519, and 34% the keystreams and matrix kernels. So memory bandwidth is not the limit at this size. A party verifies each input twice;
adding it to the sum at its receipt would halve its share.

## The format

| first design | built | why |
| --- | --- | --- |
| The pads give each input a checksum κ that is a hash of its bank and job. | All pads are uniform, and the checksums are read from the signed tags. | A client can choose the checksum of any one piece anyway, so κ protected nothing. Each segment now has its own checksum, and one range can be verified alone. |
| The header has the tags of all n mask shares, and a party checks that they form a sharing. | It has those of 2t+1 shares, and a party interpolates its own. | No header can be inconsistent, and it is an eighth smaller at 100 parties. |
| Seeds sealed with HPKE, and a hash per pair of parties. | One ephemeral key, and the [key tree](seed-tree.md). | The tags already prove the seeds. It saves 2.4 kB at 11 parties, and half of the client's X25519. |
| d = min(t+1, 4t+2-n), and also n-2t with PRSS. | With n-2t in both modes. | One rule. It costs bytes only where n is below 3t+1. |

The tables of seeds came from simulated annealing: at most 19 seeds, and 8 per party. The model of receipts in `quorate-agreement` already requires t+1 holders, which is at least d.

## From degree 2t to degree t

Counted bytes that a party receives per sum of 40,000 rows if all peers answer, and hops after the sum:

| option | 11 parties | 31 | 100 | hops |
| --- | --- | --- | --- | --- |
| a stage of the engine opens the total under a mask m | 1.6 MB | 2.1 MB | 2.2 MB | 2 to 3, and with dealt randomness only once the plan is bound |
| **with PRSS: the same opening outside the engine** | 1.5 MB | | | 2 |
| **with dealt randomness: 2t+1 parties reshare their shares** | 3.0 MB | 1.8 MB | 2.0 MB | 5 |

- **The stage** needs a new kind of segment that deals m both packed and with degree t, an opening with 34 lanes, exceptions in the integrity check, a variable that every algorithm retains, and sharing across the jobs of a set.
  I looked for a local way to pack m from ordinary masks. Their secrets are at the point 0 and a lane's is not, so there is none.
- **The resharing** opens nothing, reuses the [resharing](../docs/design/resharing.md) and the store of reshared inputs, and also moves a coded input to new parties. The engine and the circuits are unchanged.
- **My wrong guess** was that it could serve both modes. At 11 parties a quorum need have only 3 of a sharing's 7 holders, and a recovery takes 4. With PRSS the opened value is public instead, and d peers suffice.
- Labelling m with the sum's inputs, and not with the plan, lets a tentative plan open it. Two sums that differ in one late bank have independent masks.

In the simulator, with 100 ms per hop and a report of 20 rows, from the last receipt to the result:

| | degree t | coded, all by request | with the first fragments and the dealers' pieces sent unasked |
| --- | --- | --- | --- |
| 11 parties, PRSS | 0.85 s | 1.05 s, 220 fragments | 0.96 s, 154 fragments |
| 10 parties, dealt | 1.48 s | 2.34 s | 2.02 s |

Each omitted request is one hop: that for the fragments in both modes, and that for the pieces and its answer with dealt randomness. The five that remain are the fragment, the piece,
the checks, the endorsement and the acceptance. On one saturated host, two jobs at 31 parties did not gain: 7.1 to 8.0 s before, and 6.9 to 7.7 s after.

| option | outcome |
| --- | --- |
| Every dealer sends its piece in place of its offer, and the receiver keeps it across rounds. | Built, for lists of one range. It costs n instead of 2t+1 pieces: 0.3 MB of a job's 92 at 100 parties. |
| With PRSS, ask the next d+1 punctual peers for their pieces, and all once the own piece is a second old. | Built. A timer from the request would have expired under any load, which is when the bytes matter. |
| Ask the peers whose symbols arrive first. | Not built: it needs no timer, but adds a hop on equal links. |
| Ask fewer peers with dealt randomness. | Not built: it saves 0.2 MB at 100 parties, and waits for the median peer instead of the first third. |
| Store a share before its checks have opened. | Not built: it saves a hop, but a corrupted dealer's sharing could be decided. |

## What failed

| fault | found by | fix |
| --- | --- | --- |
| The subtraction of a replaced input overtook its addition, and was ignored. That party's sum had another name, so a bare quorum stalled. | random seeds | signed counts per term |
| A party whose write failed never asked the dealers again. | random seeds | it repeats the download |
| A plan whose only coded input had been replaced waited for an empty list of sums. | random seeds | empty sums are dropped |
| Two occurrences with an equal carried input shared one dealt sharing, but had two registers. | a model-labelled review | the ID of an exchange covers its job |
| One party could have any input named as having wrong seeds, and a change of the parties would have erased it. | the same | such reports only fail a job, and t+1 of them take precedence in naming |
| One piece with a wrong checksum of another block hid all correct ones. | the same | any d pieces that agree |
| One failed check released a correct piece, and a signed piece with non-canonical elements could not be repaired under its name. | the same | a second check; such an upload is refused |
| On links that keep failing, a sum at 16 parties was not decided in 300 s. Any party that missed a dealer started a round, and every round discarded the offers. | an old test with processes, once the default changed | Pieces outlast the rounds. That test takes 24 s. |
| At 100 parties a hop takes up to 2 s, so the dealers' timeout of 1 s restarted rounds. | separate machines | the timeouts and repetitions of a sum scale with n |
| Two sums with equal 96 bits shared one register. | reading | A register has a position, and a sum continues at the next one. |
| A gateway cut any upload with a coded header into pieces, which took seven times the largest upload in memory. Every receiver of a whole upload cut all n. | reading | The size must fit the job, and a receiver cuts its own. |

**Seed 10000000135 once left a job unfinished, and the cause is unknown.** It passes at `8be0bfea`, the commit that records the failure, so it failed on code that was never committed.
Its scenario also passes under 2,000 other schedules at that commit. `exhaustive_replacements_meet_a_restored_disk_in_many_schedules` repeats that search.

## A lost sharing

With more than t lost shares of a dealt sum, its job fails although the inputs may be intact. Commits `3749efce` to `b94c69b9` dealt such a sum again, in the next register, and **that was removed**.
My argument, and that of a model-labelled review, was that two sharings of one value differ by a sharing of zero, so that a mixed quorum only fails a tag and retries.
The simulator's check of the masks disagreed in seeds 11250000098 and 11000000782. In the first, rolled-back parties opened a surviving preparation's mask over the second sharing.

A linear opening so discloses only that sharing of zero. But a product `f(i) * x(i)` under one mask, once for each sharing, discloses the shares `f(i)`, and nothing forbids a circuit to multiply an input.
**Replay is harmless only if the shares are equal, and not just the values.** A fix must put the sharing's ID into the labels of all masks, or end the retry before any party reads another sharing.

Rollbacks beyond the register's tolerance can still decide a second sharing, because the continuity value binds only the plan. A model-labelled review found that, and a static
analysis of the compiled stages (`tests/report/input_linearity.rs` of `quorate-circuit`) then showed which reports multiply an input:

| circuit | first use of the sum's shares |
| --- | --- |
| shuffle, filter first, chunks, batches of holders, all totals | One linear, masked opening. Everything else reads its result. |
| radix select without limits | Linear openings. Its products with the totals are in later stages, which read a variable. |
| **radix select with limits** | **It multiplied them by the secret flag "above the limit", so two sharings could have disclosed which rows exceed their limits.** It now opens the totals under a fresh mask first: 8 bytes per row, in parallel with the comparison. |
| conversion of inputs of release 0.1.0 | It multiplies bits, but those inputs are never coded. |

Sets and reports as follow-ups run these circuits. The leak was derived, not reproduced with rolled-back disks.

**The first fix claimed that a user's program has no coded inputs, which was wrong**: as a follow-up it reads the report's. A second model-labelled review found that such a program multiplied them by
the secret outcome of its range test, and the analysis confirmed it in the first stage. It now opens them under a fresh mask too.

**The same leak is open for moved inputs, and release 0.5.0 has it too.** A third review traced it in the code; nobody has reproduced it. Each dealer's process draws the new sharing at random, a register decides its ID,
and neither the plan nor the labels of PRSS name that ID. After a restore of all machines to before that decision, a program without a preparation reuses its masks on a second sharing, and programs multiply their inputs freely.
With dealt randomness a total restore renews the continuity value, so only excess rollbacks that keep it leak. This breaks P5.

| fix | what it needs |
| --- | --- |
| `reshare_vector` on every input of every program | No agreement, but 8 bytes per element and bank, also for a plain sum. |
| `reshare_vector` on moved inputs only | All parties must compile the same stages, but each derives `reshared_banks` from its own store. The range tests of old inputs and the bits of 0.1.0 bypass the planner. |
| **The sharings' IDs in the labels and the binding** | It covers sums and moved inputs at once, and ends the rule about products. A job must know those IDs before its first mask, which needs a model check. |

**The real fix is to endorse the sharing's ID like a plan**, so that a second sharing gets other masks. Until then privacy depends on this property of the circuits.

## Wrong seeds

A client can give wrong seeds to the n-(2t+1) parties whose receipts it does not need. The job then needs all 2t+1 others, and its status names the bank while it waits for one.
With dealt randomness that is a loss against degree t, where t+1 parties repair a share. No cheap fix is complete, because an absent party's seeds cannot be verified, and degree 2t has no spare share.

| option | what it gives |
| --- | --- |
| The holders of a seed pass it on. | Nothing: a client can give 2t+1 parties unrelated seeds. |
| The 2t+1 others give the party an explicit share as soon as it finds its seeds wrong. | Only a failure between the receipt and that repair stalls. It needs a new blinded exchange, and a stored share per input. |
| The party proves the deviation by opening its key agreement, and the job fails at once. | A lost report instead of a late one. |
| With that proof, a register drops the input from the sum. | The only complete fix. The result would then no longer be a function of the plan, so certificates and minimums must name the dropped banks. |

The same bank can withhold the report by not submitting, so none was built.

## What remains

1. **Add an input to its sum at its receipt.** A party now reads it again, and repeats the key agreement, the keystreams and the tags: about 0.8 ms of its 4.9. The sum's key comes from the slot's record,
   which follows the upload, and an upload that is never saved must be subtracted although nothing references it. Keeping the verified terms instead takes 0.4 MB for each of hundreds in progress.
2. **Lists of several ranges** still request each dealer's pieces, and so restart with a failing link. A sum is in memory whole, and the engine gets all rows at once.
3. **Sum the headers without the pieces.** A party now repairs every missing piece before it supplies its mask share, although with PRSS d parties with all pieces suffice.
4. **Converge sooner at 100 parties.** If a preferred dealer is 0.4 s late, every party selects other dealers, and all adopt the greatest selection a hop later. Staggered proposers would save the wasted combinations.
5. Run 5,000 seeds of each kind from 10,000,000,000; about 3,500 have run since the gateway's split, nearly all before the last changes. Four exceed the time to resume under a small memory budget, as uncoded seeds do, and 550 fails in a restatement in both forms. Add a coded job to the fixtures of the release, and a fuzz target for the header.

Traps:

- No mask's label covers the sharing of a sum. So [no circuit may multiply a coded input](#a-lost-sharing) before `Planner::reshare_vector`.
- A series keeps its form. One that an earlier release created, or that has outgrown 13 parties, needs `job amend --coded-inputs`. An input of release 0.1.0 is not carried across any amendment.
- With dealt randomness, pieces are repaired from t+1 helpers even where d is smaller, because they share a store with the other inputs.
- A gateway holds n/d times an upload. A threshold far above the default makes d small.
- The simulator names the form of each job, so its scenarios do not test the default.
