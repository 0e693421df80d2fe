# One party could void the votes of all others

**Found by** the model that bounded [a party's ballots](endless-ballots.md), looking for other ways to block a decision. The threat model listed a single further sync as harmless.

**How it showed.** An altered party that kept announcing later incarnations of its peers kept them syncing, and made everyone discard their votes. No register was decided, so it could block its own removal.

**Cause.** Every message implies its sender's vector of incarnations, and a receiver merged any entry. It must, or a forgotten vote could complete a quorum.

**Fix.** A party signs its incarnation. A message that would raise an entry without a valid signature is dropped, which is as safe as a lost one.
A sender attaches only the signatures of the entries that the receiver has not shown. The unsigned entries of release 0.4.0 void no vote any more,
since no message of that release is accepted. They stay on disk for the checks of a bootstrap and of a copied store.

**Rejected.**

- Believing an entry only from its own party, or from t+1 peers. A party can reach one peer and then crash, and a quorum can need that peer.
- A rate limit per sender. Unaltered parties repeat the invented entries, and would use up their own limits.

**Tests.** `invented_incarnations_of_other_parties_void_no_vote`, `unsigned_incarnations_of_release_0_4_0_stay_recorded_and_block_no_sync`.

**Cost.** One signature per start, and one verification at each peer. The record of the incarnations and the first messages after a start grow by 65 bytes per party.
A party with an empty disk no longer learns the counter of a peer that has not started since release 0.4.0.
