# A second rotation erased the key of a kept store

**Found by** a model reading the rules of the erasure.

**How it showed.** A bank rotated its key twice while its party was stopped, or kept a retired store. The second command replaced `identity.key`, so that store's shares became unreadable.

**Cause.** The client replaces a key once no live epoch has a party with it. It does not know which stores the party has.

**Fix.** A party creates the empty file `identity.key.claimed`. A client that finds it copies a replaced party key to `identity.key.retired.N`. The party deletes those copies once it has erased its retired stores,
and a removed party also deletes its claim.

**Rejected.**

- Refusing the rotation: a lost result keeps the store for as long as its job exists.
- A copy that the party writes when it keeps a store: a stopped party writes none.
- A copy without a claim: nothing would delete it after the party's removal, or on a host without a party.
- A copy in `data/`: each backup would have the key to its own shares.

**Tests.** `the_key_of_a_stopped_party_outlasts_two_rotations_and_is_erased_with_its_store`, and `a_kept_store_and_its_retained_key_recover_a_result_after_two_rotations`, which needed a backup of the key before.

**Cost.** One more file beside the key. A replaced key stays on disk for as long as its store.

**Limit.** A party that cannot write to the key's directory claims nothing, and a secrets store keeps only what its operator leaves in it.
A party that loses that access after its claim cannot delete the copies, and its operator has to. A client must not, since it cannot tell whether the store still exists.
