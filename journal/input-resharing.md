# Moving saved inputs to new parties

## Problem

A saved input is encrypted to the parties of one epoch. After a change of the parties, a job or a series with such an input waited forever.
The bank may be offline, and its signed record must stay valid. Primes denote the new roster.

## Options

| question | option | verdict |
| --- | --- | --- |
| What does a new party store? | One ordinary bundle per dealer | Rejected on paper. It stores 2t+1 bundles per input, and each further change would have to unwrap them. |
| | One explicit share, in both randomness modes | Chosen. The store of dealt inputs reads and repairs it, and the evaluator takes explicit shares under PRSS too. |
| How do all parties get one sharing? | They converge on files, as for results. | Rejected on paper. A recipient can tell sharings apart, but a job's openings would mix them. |
| | A register per input | Rejected on paper. 2t'+1 parties would need the same sharing of every part at once. |
| | A register per part, decided by [receipts](receipt-votes.md) | Chosen. A party may end an unused one at any time, because the part then continues in the next register. |
| What verifies a repaired share? | Each party's digest, in the register | Rejected on paper. Absent parties have none. |
| | A linear tag that is interpolated with the share | Chosen, with the function that results use. |
| Which key can approve after the seal? | The bank's current one | Rejected on paper. The new parties could replace it, and approve themselves. |
| | The one that the old parties have certified | Chosen. A bank that changes its key before it approves must submit again. |
| How long does a silent bank delay a change? | As long as a series carries its input | Replaced. An expired input is carried for ever, since an amendment can bring it back. |
| | A fixed time after the other approvals | Rejected on paper. A timer would stop the reports of a bank that submits but has not approved. |
| | Until its input expires, or not at all if the proposal drops its inputs | Chosen. The approvers see and sign that choice. |
| Is there standing consent? | `max_changed_parties` in the client's file | Removed. The parties never saw it, so any carried input still needed an approval. |

## Measurements

11 parties, 30 series, 40,000 rows, and one party's key replaced. The time is from the proposal until the running parties have erased their old stores. Each row is one run.
The real processes were debug builds on loopback, on a 32-core host that other work overloaded, with the refusal of such changes lifted.

| window | setting | parties down | time |
| --- | --- | --- | --- |
| An input without progress for 15 s makes room. | simulator | 4 | 19.2 s |
| the same | real processes, load average 185 | 0 | 101 s |
| Inputs make room only if none has progressed for 15 s. | real processes, load average 132 | 4 | 17.7 s, and 24 CPU seconds at one party |

The first rule let every queued input into the window once the host was slow, which exceeds the dealers' cache. That was found by reading, and the two real runs also differ
in load and in parties, so they do not isolate its cost.

## Left open

- The parties cannot prove the loss of a dealt input while old holders are absent. The old epoch then stays until they return or no job needs the input.
- A decided sharing that more than t' disks lose is not dealt again, even if the old epoch still exists.
- The decided registers of an input, about 100 bytes per part, stay until the next change of the parties.
- A bit-encoded input of release 0.1.0 moves with its unused parts. No test moves one.
