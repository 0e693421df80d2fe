# A job stalled while the links of its quorum failed intermittently

**Found by** the end-to-end test `every_party_in_turn_loses_its_disk_during_one_job`, on an overloaded machine.

**Symptom.** Six of nine running parties had restarted before the job's shuffle was certified. They took over from a checkpoint, and then the job
did not advance for 5 minutes. The test's gate lets half of the parties send at a time. Slowing each of its link changes by 50 or 100 ms repeated the stall.

**Cause.** Only three parties still held the [continuity value](../../docs/design/continuity.md), so it needed a renewal, and without a value a party
gets no preparation. The renewal waited for 2 s of uninterrupted contact with a quorum, and each tick without one reset that timer. With
peers that were silent for 0.4 s now and then, it never expired, although messages got through and layers could open. Release 0.2.0 has the same rule.

**Fix.** An outage pauses the timer. It advances whenever the peers that have been responsive since its last step are a quorum, by at
most 0.5 s. The renewal after a conflicting endorsement had the same mistake, and uses the same timer.

**Tried.** Counting only the ticks with a responsive quorum ended the stall, but took 13 s, and cannot work if no quorum is ever responsive at once.

**Test.** `value_with_too_few_holders_is_renewed_by_an_intermittent_quorum` and `value_with_a_conflicting_endorsement_is_renewed_by_an_intermittent_quorum`
in `quorate-protocol/src/register/tests/continuity.rs`. `long_outage_does_not_cause_a_renewal` checks the bound.

**Cost.** On unstable links, a party may renew a value that it could have recovered later. That is safe, and repeats the preparations.
