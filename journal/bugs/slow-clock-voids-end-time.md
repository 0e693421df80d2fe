# A party's unconfirmed clock moved `finished_at`

**Found by** a model testing the core.

**How it showed.** A party that booted with a slow clock answered with the time at which it had learned of the end, and called that final.

**Cause.** It dropped the decided time as one in the future.

**Fix.** Only a confirmed clock contradicts a decided time.

**Test.** `an_unconfirmed_slow_clock_does_not_void_a_decided_end_time`.

**Cost.** None.
