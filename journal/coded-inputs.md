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

The bytes of a further bank meet their target of 0.14 MB. Its CPU time misses that of 3 ms, and the coded arithmetic is 1.1 ms of the 6.8; the rest is not profiled.
With fast links and few banks the form gains no time, because the reduction adds hops.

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
| **with PRSS: the same opening outside the engine** | 2.1 MB | | | 3 |
| **with dealt randomness: 2t+1 parties reshare their shares** | 3.0 MB | 1.5 MB | 1.7 MB | 8 |

- **The stage** needs a new kind of segment that deals m both packed and with degree t, an opening with 34 lanes, exceptions in the integrity check, a variable that every algorithm retains, and sharing across the jobs of a set.
  I looked for a local way to pack m from ordinary masks. Their secrets are at the point 0 and a lane's is not, so there is none.
- **The resharing** opens nothing, reuses the [resharing](../docs/design/resharing.md) and the store of reshared inputs, and also moves a coded input to new parties. The engine and the circuits are unchanged.
- **My wrong guess** was that it could serve both modes. At 11 parties a quorum need have only 3 of a sharing's 7 holders, and a recovery takes 4. With PRSS the opened value is public instead, and d peers suffice.
- Labelling m with the sum's inputs, and not with the plan, lets a tentative plan open it. Two sums that differ in one late bank have independent masks.

In the simulator, with 100 ms per hop and a report of 20 rows, from the last receipt to the result:

| | degree t | coded | coded, with n-(2t+1) parties frozen at one of 8 instants |
| --- | --- | --- | --- |
| 11 parties, PRSS | 0.85 s | 1.05 s | 1.06 to 1.07 s |
| 10 parties, dealt | 1.48 s | 2.34 s | 2.38 to 3.64 s |

The worst case is a dealer that stops after its selection, which costs the timeout of 1 s and a second round.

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

## What remains

1. **Select it by default** above 13 parties and from about 64 banks, in `JobParameters::build_specification`. Before that:
   - Run 5,000 seeds of each kind from 10,000,000,000. So far 3,100 have run, all before the last fixes.
   - Add tests with real processes: an upgrade from 0.5.0 with carried inputs, min-holders batches, a restatement, and `chaos`.
   - Find out why it is slower on separate machines: 250 banks and 30 processes took 51 s against 39 s (one run each at 767274ba, before the gateway's split). Measure 100 real parties.
   - Let an amendment change the form, since it now keeps the series' own. Add a coded job to the fixtures, a fuzz target for the header, and the form to the threat model and to `job show`.
2. **Cut the hops with dealt randomness.** They are: request, fragment, offer, request, piece, checks, endorsement, acceptance, with a tick of 20 ms between most. Pushing the first range's fragments saves one.
   Sending small pieces with the offers saves two, for half as many bytes again. Storing a share before its checks have opened saves one.
3. **Ask fewer peers.** A party asks all of them for fragments, and needs d. Asking 2t, and the others after a timeout, saves a third.
4. **Sum the headers without the pieces.** A party now repairs every missing piece before it supplies its mask share, although with PRSS d parties with all pieces suffice.
5. **Ranges.** The exchange works range by range, but a sum is in memory whole, and the engine gets all rows at once.

Traps:

- A plan must read one dealt sharing of a sum. Shares of two sharings open to wrong values, so a lost sharing fails the job although its inputs are intact. That takes t+1 lost disks before a repair.
- The register of a sum is named by 96 bits of its ID. A bank that finds two colliding inputs, in 2^48 steps, can stall one job.
- With dealt randomness, pieces are repaired from t+1 helpers even where d is smaller, because they share a store with the other inputs.
- A job with wrong seeds fails only once max(n-2t, t+1) parties report them. With fewer reports and further parties down it waits, as it does in the other form. So does a change of the parties.
