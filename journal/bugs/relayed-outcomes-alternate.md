# Two outcomes of one party were relayed forever

**Symptom.** Simulator seed 140625067 did not end and grew to 6 GB. Its stack was in
`Receiver::publish_outcomes`.

**Cause.** A party relays to its upstreams each outcome that differs from the one it has recorded. Upstreams can be
mutual, and one party can have two outcomes for a bundle, such as a receipt and a later refusal. Each then replaces
the other at every hop. This was found by reading the code: the messages of the seed were not traced.

**Fix.** `Incoming::record_outcome` keeps the replaced outcomes, and records one again only if it is a receipt that
replaces a refusal. The seed ends with this change.

**Test.** `two_alternating_outcomes_of_one_party_are_relayed_a_bounded_number_of_times`.
