# The old parties sealed for new ones that could not start, write or hold the data

**Found by** two models, testing the operator's tools and changes of the parties.

**How it showed.** A healthy cluster stopped for good at a change of the parties, in three ways. One key rotation filled volumes that were over half full.
Added parties had less free space than `reserve_bytes`. Or parties lost their disks between the decision and the seal, and the new epoch had too few sources for its first sync.

**Cause.** The probe of a new party wrote one byte, once. The seal counted a party if any nonce was decided for it, also that of a lost store.
Such a store started as damaged before the seal, and announced no links, so in two simulator seeds the seal never came instead.
An announcement also counted for 5 s after its sender had crashed.

**Fix.**

- Each old party reports the size of its blobs. A new party is ready only while a repeated probe finds space for those and for the log. The decision and the seal both need 2t'+1 ready parties.
- Nonces are decided after the seal, so a store that is lost before it costs nothing. For the nonces that release 0.4.0 has decided earlier, the seal counts the sources of the first sync.
- For 5 s after the seal, an old party supports only the nonce that it has heard announced, so one altered party cannot void the stores.
- The seal waits for a second announcement of each counted party.

**Rejected.**

- Listing the nonces in the seal's value. Proposals then differ and need ballots, and a party must verify each listed nonce.
- Only comparing the announced nonce with the decided one. One lost disk then blocks a change to 2t'+1 parties for good.
- Sharing blobs between the epochs by hard links. That helps no added party, and shares change anyway.

**Tests.** `a_change_is_neither_decided_nor_sealed_while_its_quorum_needs_a_full_disk`, `a_change_waits_while_its_quorum_needs_parties_without_space_for_the_old_data`,
`one_party_cannot_void_the_nonces_of_the_new_parties`, `disks_that_are_lost_after_the_decision_only_delay_the_seal`,
`disks_that_are_replaced_before_the_seal_start_the_new_epoch_with_a_bare_quorum`, `the_last_announcement_of_a_stopped_party_completes_no_quorum_for_the_seal`,
and the model's `nonces_before_the_seal_count_stores_that_are_lost`.

**Cost.** A change takes up to a second longer, while the old parties run the jobs. The nonce registers now run beside the reports, within the pause.
A pending party writes two small files twice a second. A cluster without space for a second copy cannot rotate a party's key.
