# At 1 Mbit/s a dealt upload sent the shares of all parties

**Found by** a model testing the core.

**How it showed.** At 16 parties, a bank with 1 Mbit/s needed 26.7 s for an input of 40,000 rows. The t copies that its receipts need take 12.2 s.

**Cause.** The [selected parties](bug-dealt-upload-order.md) counted as late after 3 s without a confirmation, and then all parties got their shares. A party confirms only a whole range of 4 KiB per party in the cluster,
and the link interleaves the selected copies. So the first confirmation follows five ranges of 64 KiB, which take 2.6 s and compete with the party's other traffic.

**Fix.** The 3 s start after the time that one unconfirmed range of every selected copy takes at 1 Mbit/s. On real processes the same submission took 15.9 s.

**Cost.** If no selected party confirms anything although all of them stay reachable, the other parties get their shares later: after 5.6 s instead of 3 s at 16 parties, and after 13 s at 31.
A party that becomes unreachable is still replaced at once, and one that is late beside a completed copy after the same time as before.

**Test.** `a_round_of_ranges_on_a_slow_link_is_no_silence`. Without the fix, all parties got their shares after 3.5 s.
