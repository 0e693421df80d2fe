# A freeze during a write delayed a ballot by 25 s

**Found by** a model that reviewed the wait for slow disks.

**How it showed.** Under a fake clock, all parties froze for 7 s while they wrote their endorsements of a contested register. Its decision came 25.8 s after the freeze.

**Cause.** A party leaves its peers four times the duration of its own last write before it starts a ballot. That duration included the freeze.

**Fix.** The duration counts the ticks during the write, and a frozen process has none.

**Test.** `a_freeze_during_a_write_does_not_delay_a_ballot`.

**Cost.** An event loop that skips ticks underestimates its disk, and may start a ballot early, which is safe.
