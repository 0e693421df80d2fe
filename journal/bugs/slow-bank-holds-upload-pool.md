# Slow banks without a party blocked the uploads of the others

**Found by** a model testing long lists and many banks.

**How it showed.** One such bank at 1 Mbit/s with dealt randomness, or seven with PRSS, made `input submit` of other banks without a party time out.

**Cause.** A bundle reserved its whole size in the parties' pool for as long as any byte arrived, which was 8 minutes for a long list.

**Fix.** A bundle that is still arriving 3 s after its admission no longer counts against the pool. Such bundles have 256 MiB of their own, and only further ones count.

**Rejected.** Counting only the arrived bytes blocks the pool again near the end of a large bundle, and bounds nothing when hundreds of banks are slow.

**Test.** `slow_banks_without_a_party_leave_the_pool_to_the_others`.

**Cost.** A party can hold that much more, as the bytes arrive. A fast bank can wait 3 s for each slow bundle that fills the pool ahead of it, and slow bundles
beyond 256 MiB at one party still occupy the pool.
