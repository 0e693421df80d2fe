# A party without a quorum erased its store on an abandoned retirement

**Found by** a model testing the operator's tools, as the case that [two](abandoned-chain-erases-stores.md) [fixes](missed-change-erases-last-shares.md) had left.

**How it showed.** The whole cluster returned to copies from before a change of the parties, and an added party kept its files. An old party that started alone took the retirement from it.
It erased its intact store at once if the change removed it, and otherwise once it had repaired the shares of the abandoned epoch. With two changes in `roster.toml`, no peer was needed.

**Cause.** A certificate proves that a retirement once happened. Each guard asked whether something contradicted it, and a party that is alone sees no contradiction.

**Fix.** The party needs evidence that a restore would have undone. Only the old parties were restored, so only they [confirm](../../docs/design/epochs.md#abandoned-changes): by their own nonce decisions, or by
a confirmation that they have fetched. An answer has only the sender's own confirmations, on a new connection. A signer now stores the nonce decisions before it signs, so every signer with its disk can confirm,
and one that lacks them knows that it was restored. The signers are a quorum and stay, whatever the others do. A start opens an intact store that only `roster.toml` has retired.

**What is undecidable.** Take a party with a store from before a change that replaced all signers. In one run it missed the change, and the others have erased and exited. In another, all were restored and the
others are stopped. Its files and the added parties' answers are equal, with any nonce. It must erase in the first run, and in the second not all may. So a fixed set of t parties that have not signed
erases, which the data survives, and fewer than t keep shares, which reveal nothing. After a further change the chain names no signers, and the party keeps its store.
Likewise, a quorum of added parties may need a party that no signer can reach. That party joins and keeps its store.

**Rejected.** The model `retirement.rs` has a counterexample to each but the first two.

- Fresh answers from a quorum of the later epoch that holds the data: the added parties can be that quorum, and lack every job since the restore.
- t+1 confirmations: a bare quorum after a missed change can have only one signer.
- Counting every old party that has left, which needs no stored state: one wiped party then spreads the abandoned retirement.
- Always waiting for a confirmation, or presuming that a signer can give one: a quorum of added, absent and wiped parties never forms.
- Letting all parties erase that have not signed: at 8 parties they are more than t.

**Tests.** `end_to_end/retirement_confirmations.rs`, `a_party_that_an_abandoned_change_removes_keeps_its_store`, and the model.

**Cost.** The retirement waits for one more write. A party that missed a change follows it only on a signer's answer, and one with a later `roster.toml` starts its old epoch for 2 s first.
A party that never gets a confirmation asks one peer every 12 s. The chain file and its answer grow by 32 bytes per change of the parties. A chain file of 0.4.0 confirms its retirements.

**Limit.** A confirmation has no signature, because a removed party does not learn the later keys of its peers. An altered party that has an abandoned certificate can claim one, and so can an old party that was not restored.
Copies from after the last nonce decision confirm the retirement themselves. [Three further cases](confirmations-of-unrestored-processes.md) were found later.
