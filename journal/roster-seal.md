# Sealing an epoch and activating its successor

These rules are model-checked, and [changes of the parties](roster-epochs.md) follow them. The models are `seal.rs` and `activation.rs` in
`crates/quorate-agreement/tests/models/`. They build on [receipts as votes](receipt-votes.md), with the same commands, faults and abstractions.

## Problem

A roster change starts a new *epoch* with empty stores. The old epoch must stop deciding, and hand over all that it has decided,
while uploads are in transit, disks are lost and n-(2t+1) parties are gone. In the new epoch, an empty store looks the same
whether it is a party's first one or replaces a lost one. Primes denote the new roster.

| how a store knows that it is the first | verdict |
| --- | --- |
| The successor lists the nonces of 2t'+1 stores, and the others sync as damaged disks. | Rejected. At 11 parties, four stopped ones leave three sources where a sync needs five, with no disk fault. At 4 and 7 parties the counts happen to suffice. |
| A write-once nonce register per new party, as first drafted: the rules below without a mark | Not enough. A store can vote and be lost before the register has a value. |
| The same with the rules marked **new** | Chosen. |

## Rules

### Seal

1. An epoch has one *successor* register, which the product calls the seal register. Any party proposes to it, once the chain has the change and 2t'+1 new parties announce a nonce.
2. A party is *sealed* if it has accepted any value there, or knows the decision. The seal is part of that vote, so the sync restores it. Every register message carries it.
3. In a register of a plan, a sealed party endorses only `Moved`. That is no default, and needs no support. Earlier endorsements and all accepted values stay, and acceptances are copied as before.
   **New:** this covers uploads. A sealed party may store one and list its receipt, but does not endorse it.
4. A ballot that is free to choose may choose a value other than `Moved` only with 2t+1 unsealed promises, **new:** whatever receipts it has.
   It may choose `Moved` as soon as it knows of any seal.
5. **New.** A sealed party starts a ballot for every undecided register of a plan in which it has a vote, also for a partial upload.
6. A command whose position decides `Moved` has had no effect. It starts again in the new epoch, and not before that decision.

### Handover

7. A synced party *reports* its decisions once it knows the successor's decision, and has no vote in an undecided register of a plan.
   An endorsement, a promise and a vote recovered in a sync all count as votes. A report stays valid after its sender loses its disk.
8. The *handover* is the union of any 2t+1 reports, without `Moved`. The product waits for 2t+1 equal ones. A job with a complete plan in it finishes in the old epoch.
   Every other job reopens in the new one, with its decided inputs.
9. Before an upload, n-2t synced parties must have answered that they are unsealed.

### Activation

10. Each new store draws a nonce. [After the seal](bugs/seal-for-parties-that-cannot-start.md), it proposes the nonce to its party's *nonce register* in the old epoch, which the seal does not cover.
11. A store counts as intact, once, if that register decides its nonce. Any other store is a damaged disk.
    **New:** so is a restored backup, although it has the decided nonce.
12. **New.** A store neither syncs, answers a sync nor votes until it knows the decision of its nonce register.
13. For each moved input, a register of the new epoch decides the dealers and their digests. A party's receipt says that it holds its share from those dealers, and the rules of
    receipts as votes apply, those of recovery included.
14. The old epoch *retires*, and erases its shares, only after these registers are decided.
15. **New.** Before that, it decides every nonce register, with "none" for a party that has not appeared. A store that learns of the retirement therefore satisfies rule 12, as a damaged disk
    unless it is [provably the first](bugs/stopped-parties-counted-as-damaged.md).

## Properties

| invariant | what is checked |
| --- | --- |
| An epoch has at most one successor. | The register has one decision, with two proposals and lost disks. |
| A job has a complete plan in at most one epoch. | Any 2t+1 reports contain every decision other than `Moved`, also a later one. All quorums therefore give one handover. |
| No confirmed input is lost. | The same, and every safety property of receipts as votes holds across the seal. |
| Nothing is erased before 2t'+1 new parties hold its replacement. | From the retirement on, holders of the decided shares and parties in need of repair are at least 2t'+1. |
| The new epoch forgets no vote. | No store starts intact after another store of its party could vote. |
| Every step needs any 2t+1 old parties. | From every state, each quorum decides a successor and reports, with no client and no deadline. |
| Every step needs any 2t'+1 new parties. | From every state, each quorum starts to vote, decides the dealers and permits the retirement. |

Both kinds of progress need the n-2t sources of any sync. A party that first appears after the retirement without that proof is no source until it has synced.

## Counterexamples

Each row is a test, at 4 parties unless it says otherwise.

| rule | weakened to | schedule |
| --- | --- | --- |
| 2 | The sync omits the seal. | After the decision, a wiped party and one that missed it tell a client that they are unsealed. |
| 3 | A sealed party endorses an upload. | Two parties report, then store the input. It is decided, and three reports omit it. |
| 4 | Receipts override the seal. | At 3 parties: all report, then store the input, and a ballot chooses it. |
| 5 | A partial upload starts no ballot. | One party has endorsed it and another stops. `Moved` gets two endorsements, and the first party never reports. |
| 7 | An endorsement is no vote. | Two endorsers and a third party report before the input is decided. |
| 7 | A report precedes the decision. | Two parties each accept the successor, report, and lose the seal with their disk. They then endorse an input. |
| 8 | n-(2t+1) reports | The one party without a vote reports. |
| 10 | The successor lists the nonces. | At 11 parties: four listed parties stop at the start. |
| 10 | Nonces are decided before the seal. | Two stores are wiped after their decision. The seal counts them, and a quorum has one source. |
| 11 | A nonce can be overwritten. | A holder is wiped and starts intact. Its old receipt counts, and nobody repairs its share. |
| 11 | A backup with the nonce starts intact. | The same, at 3 parties. |
| 12 | A store votes before the decision. | At 3 parties: a store syncs as damaged, votes and is lost. The next store wins the register. |
| 14 | The epoch retires once 2t'+1 parties hold a share. | The shares come from two dealer sets. |
| 15 | The retirement leaves the registers open. | A store learns of the retirement, syncs, votes and is lost. Old parties that have not retired yet decide the next store's nonce. |
| 15 | Every store that starts after the retirement is damaged. | At 8 parties: three are absent until the retirement, and then three others stop. |
| 15 | An old store with the seal proves a first store. | At 3 parties: a party votes, loses its volume, recovers its old store, and starts intact after the retirement. |
| 15 | The state file is ignored. | At 3 parties: a party votes, and loses only the new directory. |

## Searches

| search | parties | ballots | faults | states |
| --- | --- | --- | --- | --- |
| an upload and the seal | 4 | 1 | none | 603,288 |
| an upload and the seal | 4 | 0 | any 1 | 791,871 |
| an upload and the seal | 3 | 1 | 1 wipe | 1,156,573 |
| an upload, the closing, the deadline and the seal | 4 | 0 | none | 1,623,094 |
| two proposals | 4 | 1 | 1 wipe | 430,570 |
| two proposals | 4 | 0 | 2 wipes | 319,388 |
| two proposals and an upload | 4 | 0 | none | 55,517 |
| two proposals and an upload | 3 | 0 | any 1 | 65,167 |
| activation | 4 | 0 | any 1 | 3,621 |
| activation | 4 | 0 | 2 wipes | 181,998 |
| activation | 3 | 0 | any 2 | 50,802 |
| activation with two dealer sets | 4 | 1 | none | 44,343 |
| activation with two dealer sets | 4 | 0 | 1 wipe | 194,922 |
| activation with two dealer sets | 3 | 1 | 1 wipe | 245,458 |

Random schedules pass at each of 4, 7 and 11 parties, with two ballots per register, and three wipes or five faults of any kind: 12,000 of the seal and 20,000 of the activation.
Half of the seal's have two proposals, three commands, three positions and the deadline.

## What the models omit

- The two epochs are separate models. The activation takes the successor as decided, the handover as unique, and each nonce register as atomic.
  It therefore assumes that 2t+1 old parties run until the retirement.
- An intact store starts without a sync, which only adds behaviours. The register that decides the handover's digest is absent, since it has one possible value.
- A dealer can always deal. With n-(2t+1) old parties gone and the others repaired, 4t+2-n running parties hold a decided input.
  That is at least t+1 for n <= 3t+1, as dealt shares need, and at least 2 otherwise, where one bundle suffices. This is a count, not a search.
- Approvals, consent, the algebra of resharing, stored results, deletions, series, and chains of several changes are absent.
- Rule 9 is checked for answers at one instant. In the product they are up to 2 s old.
- A steady stream of uploads could keep some register undecided at all times, and so delay rule 7. In the product, a sealed party therefore opens no register for a client.
