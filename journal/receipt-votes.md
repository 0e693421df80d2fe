# The storage receipt as the vote

These rules were model-checked, and then [built](#the-product). The model is `job.rs` and `cluster.rs` in
`crates/quorate-agreement/tests/models/`.

## Problem

Upload, receipts, slot and closing took 6.5 hops, because the receipts returned to the client before it proposed.
If storing a bundle endorses it, the plan is decided in 3: the upload, the endorsements and the acceptances.
A lockstep run of the model confirms that at 3, 4, 7 and 11 parties, with all of them running or exactly 2t+1.

| option | verdict |
| --- | --- |
| One agreement per job, with acknowledgements that the client counts | Rejected. Parties acknowledge, lose their disks, sync with peers that the upload has not reached, and close without the input. That takes 2 lost disks at 4 parties, and 3 at 11 (`acknowledgements.rs`). |
| Receipts as votes, as first drafted: the rules below without a mark | Not enough. A partial upload blocks the deadline, a refused upload takes effect, and approved wipes lose a decided input. |
| A party accepts an input only while it holds it | Rejected on paper. A ballot must take an accepted value, also one that no running party can supply. |
| The draft with the rules marked **new** | Chosen. They add no hop. |

## Rules

A slot stays a [chain of registers](closing-a-job.md). Whatever is not named here stays as it is, including confirmations, which any party may copy.

### Client

1. An upload carries a signed *proposal*: the position and the slot value. A party never moves it to another position.
2. **New.** The slot value contains a nonce of the command. The proposal is signed apart from the bundle, so a repeated command,
   or one that lost its position, sends only a new proposal to a party that has the bundle.
3. A command proposes for position p only after it has read the *decisions* of all earlier positions. They may be stale.
   It proposes for a later position only after p has decided another value.
4. An input is *saved* when its register has decided it, and not at 2t+1 receipts or endorsements. Exit 0 still needs 2t+1 parties'
   signatures on the decision, each given while that party holds the input.
5. **New.** Once a proposal has left the client, only a decision of another value at its position permits exit 1. A party's
   refusal, such as a full disk or a passed deadline, is a reason to retry. Without a decision the outcome is unknown.

### Voting

6. A party's vote has a further field, its *receipts*: the proposals for this register whose bundles it has stored durably.
   It stores and lists a proposal whatever it has endorsed, promised or accepted, and keeps the bundle until the register is decided.
7. A party endorses an input only if it is among its receipts. It never copies a peer's endorsement of one.
   Accepting needs 2t+1 endorsements or any acceptance, as before, and no bundle.
8. A ballot that is free to choose may choose an input only with 2t+1 receipts. **New:** they count as votes do, so those of a superseded
   incarnation are discarded. A signed receipt that a client or forwarder presents does not count.
9. A party starts a ballot only if it has accepted a value or may choose one. A partial upload therefore starts none.

### Closing

10. Before its deadline, a party endorses the end of a slot only at a position above 0, and only if it holds, has accepted or knows as decided an
    input of every supplier. It needs such a value, or a confirmation, at each earlier position too.
11. **New.** Each party announces, apart from its votes, that its clock has passed the job's deadline, and repeats that until the plan is decided.
    With t+1 announcements the job is *expired*. They replace the t+1 endorsements of a default. A party whose own clock
    has passed the deadline, or that knows the job as expired, may endorse the end at any position.
12. **New.** A party turns 2t+1 endorsements of an end into an acceptance, or chooses an end in its ballot, only if the job is expired, or if the position is above 0
    and the party has accepted, or knows as decided, an input of every supplier. The inputs' endorsements arrive in the same hop.
    A peer's acceptance is still copied unconditionally. The proposal to run the job is treated like an end above position 0.
13. Layer 0 needs the decided, bound plan.

### Recovery

All of these are **new**. A receipt of a lost disk can still complete a quorum at a party that has not heard of the loss,
so the recovering party must get that bundle back before it reports that nothing is missing.

14. For each undecided register, a sync answer lists the responder's receipts and the proposals that it *misses*. A party with a damaged disk misses
    each listed proposal whose bundle it lacks. It writes that set before it marks its disk intact. It votes at once, but the set counts
    as `missing blobs`, and so for `--safe-to-stop`.
15. A proposal stops being missed when the party has stored its bundle, the register has decided another value, or n-2t peers have *denied* it.
    A peer denies it if it is synced, neither holds nor misses it, and has durably recorded the asker's incarnation.
    With at most t disks in need of repair, and all parties running, either n-2t peers deny it or t+1 hold it.
16. After a restored backup, a party's own endorsements of inputs become `Reserved`, and its receipts are the bundles that it has read and verified.

## Properties

| property | meaning in the model |
| --- | --- |
| one plan | No register has two decisions or two values for ballot 0, and layer 0 starts with one plan. |
| confirmation | After exit 0 the slot has the command's amounts. A later input comes only from a `--replace` that had not ended when that command started. |
| refusal | No input of a command with exit 1 is decided. |
| durability | For a decided input, holders and parties in need of repair are at least 2t+1. So t+1 hold it after any number of lost disks, if at most t need repair at a time. |
| inclusion | No slot ends before a decided or confirmed input. |
| absence | Position 0 ends only after a correct clock has passed the deadline. |
| early closing | Before that, no position ends unless an input has had 2t+1 receipts. |
| progress | From every state, any n-(2t+1) parties stop and all messages are lost. Waiting commands then exit without the deadline. With no client, the plan is decided at the deadline, or before it if the job is due. As for any sync, the running parties must include n-2t sources. |

## Counterexamples

Each row is a test, at 4 parties unless it says otherwise.

| rule | weakened to | violates | schedule |
| --- | --- | --- | --- |
| 1 | A party uses the next free position. | confirmation | A times out. B wins position 0 and exits 0. A's upload arrives and wins position 1. |
| 2 | no nonce | confirmation | A is decided, and B times out at position 1. A repetition of A reads an empty slot, takes A's decision for its own, and exits 0. B wins. |
| 3 | The position follows a probable value. | inclusion | B wins position 1 behind a partial upload, and the deadline ends position 0. |
| 4 | 2t+1 endorsements confirm. | inclusion | A quorum promises the deadline's ballot before it accepts, and that ballot chooses absence. |
| 5 | Exit 1 when all parties refuse. | refusal | Copies in transit arrive afterwards. |
| 7 | Endorsements are copied. | durability | Two parties store the input, a third copies, and it is decided. |
| 8 | t+1 receipts | durability | A ballot decides a partial upload. |
| 8 | Receipts outlive incarnations. | durability | A party stores, is wiped, and syncs. Its old receipt completes a quorum with later ones. |
| 11 | t+1 *endorsements* of the end | progress | The client dies after two copies, and a third party stops. Only one party can still endorse the end. |
| 11 | one announcement | absence | One fast clock ends the slot. |
| 12 | Parties that close early choose absence. | absence | t+1 holders of a partial upload end position 0. |
| 12 | Acceptance has no condition. | early closing | Two partial uploads together reach 2t+1 parties. The job refuses replacements, and waits for its deadline. |
| 13 | An accepted plan runs. | one plan | One party accepts the input in ballot 0, and another absence in ballot 1. |
| 14 | Only accepted inputs are listed. | durability | A holder is wiped and syncs before any acceptance. A party outside its sync counts the old endorsement. Two hold the input, and none misses it. |
| 14 | Only endorsed or accepted ones are. | durability | At 3 parties: the responders hold the input, but have endorsed the end. |
| 14 | Missed proposals are not listed. | durability | At 11 parties, with three wipes: the third sync reads the two other wiped holders and the four parties without the input. |
| 15 | n-2t-1 denials | durability | The one party that the upload did not reach denies a decided input. |
| 15 | A denial records no incarnation. | durability | The peer then stores the input, and counts the asker's old endorsement. |
| 15 | A peer denies what it misses. | durability | At 7 parties: a second wiped holder and the two parties without the input deny it. |
| 16 | A restored endorsement counts. | durability | A file-by-file backup has the vote without the bundle. |
| sync | Votes are not recovered. | one plan | Two wiped parties endorse a second value. |

Rules 6, 9 and 10 have no weakened variant. Rule 6 defines the state. The model starts ballots at any time, so rule 9 only saves writes and keeps ballot 0 usable.
Rule 10 keeps ballot 0 free for a replacement; the properties rest on rule 12.

## Searches

```sh
cargo test -p quorate-agreement --test models                             # 7 CPU seconds
cargo test -p quorate-agreement --test models -- --ignored --show-output  # prints counts and counterexamples
```

States that differ only in the order of the parties count once. Every property is checked in every state, progress for every quorum.
*Any* fault is a wipe, a restart, a backup with only votes, or one with only bundles. Ballots are classic ballots per register.

| commands | parties | positions | closing | ballots | faults | states |
| --- | --- | --- | --- | --- | --- | --- |
| one | 4 | 1 | yes | 0 | any 1 | 24,749 |
| one | 4 | 1 | yes | 2 | none | 946,171 |
| one | 4 | 1 | yes | 1 | 1 wipe | 4,604,217 |
| one | 4 | 1 | no | 0 | any 2 | 252,548 |
| one | 3 | 1 | yes | 1 | any 1 | 127,125 |
| one | 3 | 1 | yes | 0 | any 2 | 478,835 |
| one | 3 | 2 | yes | 1 | none | 99,627 |
| two concurrent | 4 | 1 | yes | 1 | none | 487,208 |
| two concurrent | 3 | 1 | yes | 1 | 1 wipe | 4,007,549 |
| two concurrent | 4 | 2, atomic | yes | 0 | none | 51,243 |
| A, B, A, with timeouts | 4 | 3, atomic | no | 0 | none | 15,600 |
| A, B, A, with timeouts | 3 | 3, atomic | no | 1 | none | 896,020 |
| A, B, A, with timeouts | 3 | 4, atomic | yes | 0 | none | 63,388 |
| A, B, with a timeout | 4 | 2, atomic | no | 0 | 1 wipe | 127,138 |
| A, A, with a timeout | 4 | 2, atomic | no | 0 | 1 wipe | 114,438 |
| A, A, and a concurrent B | 3 | 2, atomic | no | 0 | 1 wipe | 290,587 |

At 4 parties the last search did not end in 8 minutes on five threads, and had found no violation.

Random schedules combine what the exhaustive searches separate: three commands, up to four positions, two ballots, t fast clocks,
and three wipes or five faults of any kind. 18,000 pass at each of 4, 7 and 11 parties. They check progress at about one step in n, for one quorum.

Those schedules were too diffuse for recovery: with one position at 11 parties, 10,000 of them found only four of eight weakened rules. `storage.rs` therefore
searches receipts, faults, syncs and denials alone. It requires durability from the moment that an input has a quorum, and that every repair can end.

| parties | faults | states |
| --- | --- | --- |
| 4 | any 3, before the model had repairs without a receipt | 36,694,622 |
| 4 | 3 wipes or restarts that lose a reserved receipt | 21,796,330 |
| 7 | 2 wipes | 5,874,373 |
| 11 | any 1 | 8,039 |

200,000 of its random schedules pass at each of 4, 7 and 11 parties. At 11 they find six of seven weakened rules within 13,000 schedules.
They miss the one with three wipes, whose test is a written schedule, so another defect of that depth could be missed too.

## What the model omits

- It has one bank. The others have either all submitted or not, and the register that runs the job is represented by the end of the slot.
  Cancellations, amendments, carried inputs, the continuity binding and packed sharing are absent.
- It shares `Quorums` with the product, and a test compares its vote recovery with `Vote::recover_from`. It does not call `Instance`,
  whose choice of candidates is what these rules replace. A ballot has no owner, and one value.
- A sync reads its peers one at a time, but each in one step. Storing a bundle and the vote is one step, as is a repair.
- Every party may act on a decision, or on an expiry, as soon as it exists. In the searches marked *atomic*, a decision also replaces all votes at once.
- The signatures of rule 4 are absent, since they only delay exit 0. Clients follow the rules, and rollbacks are detected.
- Progress means that a schedule exists with one further ballot per register. Timers and competing ballots are left to the simulator.

## The product

### Where it differs from the rules

| rule | in the product | reason |
| --- | --- | --- |
| 1, 2 | The proposal is a request of its own, which the client sends once 512 KiB of the bank's uploads remain. | Inside the bundle, its time would be that of the upload's start, and a repeated command could not resume the upload. |
| 2 | The nonce is the input's time in microseconds. | The stored and signed record needs no new field. |
| 5 | A client first waits for its own party's copy, and with a range proof for any party's. | An input that every party refuses is then never proposed, and still exits 1. The peers need as long to store it. |
| 6 | A party gives no receipt once it may end the register. | That register is decided without the client. |
| 6 | A register has at most 256 receipts per party. A command that finds one proposes only after 2t+1 parties have stored its bundle. | Retries during full disks would otherwise use them up. |
| 7 | The endorsement is written as `Reserved` beside the bundle, and cast without a further write. | It saves a sync. A crash then leaves a missed value, which `storage.rs` models. |
| 10 | A party also copies an end that t+1 peers have endorsed. | One that lacks the job or a carried input would force a ballot. The properties rest on rule 12. |
| 11 | An announcement is the latest deadline that has passed. | One message covers all jobs. |
| 15, 16 | A repaired or restored bundle gives no receipt, and stays missed. It only stops counting as a missing blob. `storage.rs` models this. | The party has not verified its range proof, so wipes could otherwise complete the quorum of an invalid input. |

### What the model omits, argued

- **Several banks.** Only rule 12 relates their slots. A decision to run the job permits the ends above position 0, since it implies that rule's condition, but never an absence.
- **Cancellations and missed occurrences** are decisions, so they permit every end. A party that has only endorsed running the job still proposes a cancellation, which a ballot prefers.
- **Amendments** end before a job takes any upload.
- **Carried inputs** are ends of position 0. An earlier plan holds their bundles.
- **The continuity binding** starts when a party has accepted every register of the plan, as before.

### Gains

The simulator, with equal latencies, starts layer 0 after 3.1 hops and ends the submissions after 4.1. That holds for PRSS at 11 parties and dealt randomness at 7,
each with all parties and with exactly 2t+1 (`submission_hops.rs`).

On real processes, `81af19bf` ran alternately with its parent, three times each, on a 32-core host that other tenants disturbed:

| seconds | slowest submission, before | after | longest wait, before | after |
| --- | --- | --- | --- | --- |
| `hourly --jobs 1` | 0.87, 0.85, 0.83 | 0.70, 0.61, 0.60 | 2.78, 2.54, 2.99 | 2.48, 2.33, 2.30 |
| `slow-disk`, which has exactly 2t+1 parties | 3.37, 3.34, 3.34 | 2.36, 2.33, 2.38 | 6.37, 6.27, 6.25 | 5.72, 6.06, 5.79 |
| `hourly`, where the noise exceeds any gain | 7.8, 5.2, 4.8 | 4.9, 4.0, 5.3 | 14.9, 9.4, 8.7 | 11.1, 8.0, 9.8 |

The parts were counted, and not timed one by one:

| change | gain |
| --- | --- |
| reserved endorsements | two syncs in sequence before layer 0, instead of three |
| digests and runs of equal votes | under 100 bytes per input and peer, instead of two copies of the record and four of the job's name |
| no signed receipts in a proposal | 2t+1 fewer signature checks per input and party, up to 16 parties |
| a summary of the slots | a vote visits one bank's slot and requests, instead of all |

With 250 banks and 300 rows, the symbols of the registers, the directory and the service had 0.41 of 25 CPU seconds in a profile of all processes
of a development build. With 30 jobs and 11 banks they had 0.60 of 51.

### Costs

- A partial upload splits the endorsements at the deadline. A bare quorum then needs a ballot, and closes in 5 hops instead of 2. Simulator seed 250,000,170
  exceeded P3 that way at `81af19bf`, with a job of 0.12 s.
- A command that meets full disks after its proposal exits 3 at its timeout, where it used to exit 1 at once.
- A party that restarts between a bundle and its proposal must get the bundle again before it gives a receipt.

### Not built

| idea | reason |
| --- | --- |
| One signature per batch of inputs, with Merkle paths | All curve arithmetic, with the clients' and that of TLS and sealing, had 6 to 8% of those profiles. A party makes two signatures per input, and each bank would still verify 2t+1. It would also change the receipt's format. |
| Bitmaps of banks | An input's digest dominates its vote, and a run of equal votes takes 5 bytes per register. |

### Mistakes

- A vote whose digest was still unknown outlived its sender's incarnation, and completed a quorum. The test of rule 8 found it.
- I expected a repeated upload to reach further parties. The bank's party answered it from the receipts that it remembered, also those of stopped parties, so a repetition now has its own transfer ID.
- The first version took 6 hops in the simulator, because a client that dials all parties sent its proposal only over those new connections.
