# A series caught up one occurrence at a time, and could not be cancelled meanwhile

**Found by** two models, testing series and guards.

**How it showed.** After 120 missed periods on links of 150 ms, timely submissions were refused for 42 s. A series of 1 s on links of
500 ms never became current, and every `job cancel` timed out.

**Cause.** An occurrence opened only after its predecessor's closing was decided, and its carried inputs needed the predecessor's plan. A
cancellation was proposed only for the last opened occurrence, which in a lagging series is always due.

**Fix.** The amendment chain of an occurrence whose period has elapsed ends as *missed*. Such an occurrence never takes an input, so the search
for a carried input passes it without its plan. After one missed occurrence, the parties propose the chain ends and closings of up to 128
more at once, and all lagging series share 2,048 slots. A cancellation of a lagging series goes to the closing register of the first
occurrence that is not due, before that has opened.

**Not built.** One register for a whole range of missed occurrences would take constant time. Every reader of an occurrence's registers, and
archiving, would then have to find that range.

**Tests.** `scenarios/series/catch_up.rs`.

**Cost.** A new kind of chain value. The time still grows with the outage, by three agreements per window. A party that replays a cancellation
during a catch-up can keep undecided votes for up to a window of occurrences that never open.
