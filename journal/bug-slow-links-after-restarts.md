# A dealt job waits for links that become slow just after restarts

**Still open.**

**Found by** a model that ran a load with faults.

**How it showed.** Ten parties ran two due jobs while several restarted. Three links then dropped to 1 Mbit/s. In about half of the runs the larger job had no result
after 60 s, although seven parties were fast. In one of them it started no epoch and logged no stall, and ended 4 s after the links had healed. With those three parties killed it took 9 to 12 s.

**Cause.** Not established. In one slow run, the parties repeatedly waited for a claim, once for 10 s.

**Test.** `links_that_become_slow_after_restarts_cost_about_as_much_as_kills` in the simulator is expected to fail: 67 s against 8 s.
