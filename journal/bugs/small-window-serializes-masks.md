# A small catch-up window admitted one mask per round trip

**Found by** the simulator.

**How it showed.** With `catch_up_window_bytes` of 16 KiB, a dealt job paused for about 30 s while a party that the quorum needed recovered 64 small masks.

**Cause.** To bound the number of requests, each counted as t+1 pieces of at least 8 KiB, which filled the whole window.

**Fix.** A piece counts as at most a 64th of the window, divided by the pieces of an item, unless it is larger.

**Tests.** `a_small_limit_admits_many_small_items_and_bounds_their_number`. The seed that first showed it stopped doing so after unrelated changes, so it proves nothing about the fix.

**Cost.** None at the default window.
