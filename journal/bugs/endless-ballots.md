# One party could preempt every ballot

**Found by** the model that added the [verification of claimed values](claimed-values-believed.md), as an expected failure.

**How it showed.** An altered party that kept announcing higher ballots kept a register undecided, also one of its own removal. The model that fixed it found two more
ways: an unproven acceptance of each ballot made the others start the next one, and any new vote restarted their timers.

**Cause.** Every party promised the highest ballot that it had heard of, without limit.

**Fix.** After n+8 promises, a register [rotates](../../docs/design/registers.md#voting): the wall time determines the ballot and its owner. A forged round cannot exceed the
limit that rises with that time, so the next scheduled ballot passes it. Peers' votes postpone the timer by at most 25 s.
Safety needs only that a party may promise a ballot that its owner has not started. The model got that step first.

**Rejected.**

- A budget of ballots per peer. Unaltered parties repeat a forged promise, and so use up their own budgets. The forger has one at each receiver.
- Following only a round that t+1 parties have reached. A sync must adopt the promise of a single peer, so the forger can leave one party above all others for good.
- Rotation from the first ballot on. An absent owner costs a timeout, where a contested register now takes five hops.

**Tests.** `register/tests/preemption.rs`, `scheduled_ballot_is_safe_beside_ballot_zero`.

**Cost.** None before the limit. After it, a ballot whose owner is absent or has no value costs up to 10 s, and progress needs clocks that agree within a few seconds.
Against a forger, a ballot must also end within the interval.
