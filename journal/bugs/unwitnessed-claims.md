# One party's word decided an input, an empty slot, a change or a seal

**Found by** the models that added the [verification of claimed values](claimed-values-believed.md) and [relaxed it](verification-needed-a-synced-quorum.md), as four expected failures.
The model that fixed them found the withdrawn change, the confirmation of an empty slot and the dropped carried input.

**How it showed.** One altered party could put a false input into a slot, or drop a carried one, which failed the job. It could tell a wiped party that a slot of a finished job was empty, so that
this party never repaired the result. It could decide an approved change, even a withdrawn one, and seal the epoch before the new parties were ready.

**Cause.** These values are as plausible as true ones. An input's record has no signature, readiness leaves no evidence, and no signature shows which of two legitimate values was chosen.

**Fix.** The party [asks the others](../../docs/design/registers.md#claimed-values). It believes t+1 decisions, or 2t+1 acceptances. With fewer witnesses it believes a plausible
value only if the parties without it are not enough for a sync. That is the sync's own intersection argument, so a true decision is never refuted, and a lone acceptance only
when the others can vote without its holder. The rule needs no new stored data, so it also covers the values of earlier releases.
A party copies the endorsement of a change only after the marker that excludes its withdrawal. In the first position of a slot, it admits no confirmation, and compares an end with the one that it derives.
The endorsement of such an end or of a closing now needs a proof too, since a tie among t+1 endorsed ends could select the forged one. That was only read, not shown.

**Rejected.**

- The bank's signature on a slot value, and the new parties' signatures in a change and a seal. The values of release 0.4.0 have none, and must pass with one witness.
  A forger would send that form. Refusing it needs a mark in something that the forger cannot strip, such as the signed definition, and a series of 0.4.0 would never get it.
  Signatures would not have prevented the empty slot either.
- t+1 witnesses alone, which [deadlocks](verification-needed-a-synced-quorum.md) a bare quorum.
- Reading t+1 logs for the witnesses. A wiped party would read the archive t+1 times.
- Counting unresponsive parties as possible witnesses at once. A missed heartbeat would let a waiting claim through.
- Requiring exactly the carried input that the party derives itself. Unaltered parties can know different approvals, or lack the source, and would block each other's ballots.

**What remains.** A party that the quorum needs is still believed. For unsigned values no rule can differ: at four parties, let A report a value, B and C lack it, and D be silent.
Either A lies, or A, B and D decided the value and B was rolled back, which the design allows. The second run must make progress, and B and C cannot tell it from the first.
[Signed values](needed-party-believed.md) have since closed this for new jobs and changes.

**Tests.** `register/tests/witnesses.rs`, which also enumerates the reports on a decision for all sizes up to 22 parties, the randomized test with witnesses and rollbacks,
`tests/models/withdrawal.rs`, and `scenarios/forgery`.

**Cost.** Nothing for a party that takes part in the vote. One that learns such a decision from a log needs one more round trip, and about 100 bytes for each of t+1 peers.
A quorum with a single witness waits about 3 s. A party that has accepted a seal alone, which the others refute, counts as unresponsive until the new parties are ready.
After more rollbacks than the registers allow, a decision that only a minority has kept no longer spreads.
