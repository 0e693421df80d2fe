# A party that stopped just after the seal delayed the due jobs by several seconds

**Found by** a model that varied the time of a fault after the seal, in search of a pause seen in `quorate-bench chaos --change-parties`.

**How it showed.** Two of seven simulated parties were killed while the inputs of due jobs were being reshared. The slowest job took 3.0 s if they failed at the seal, but 6.8 s at 0.8 s after it, and 7.0 s at 1.2 s. Without a change it takes 0.8 s.

**Cause.** Two announcements outlived their senders by 5 s.

- A stopped party had selected its own process as a dealer. The others adopted that selection, and waited 4 s for the offer, because the dealer's last status still counted.
- A stopped party's parity checks counted toward the 2t'+1 supporters of a selection. Those that had their shares therefore ignored the next round of those that lacked a piece, although the register needs 2t'+1 receipts.

**Fix.** A dealer whose status is older than the timeout of the pieces ranks last. A missing offer of such a dealer ends the round if 2t+1 timely dealers have offered, and a new round asks for offers at once.
Only responsive peers support a selection. No new timeout was added.

**Rejected.**

- Shortening the lifetime of a status. A quorum that needs a slow dealer would no longer query it.
- Abandoning a download whose dealer is overdue. Its status can queue behind its pieces, and the download has its own timeout.

**Test.** `a_dealer_that_stops_after_its_selection_costs_one_timeout`. The slowest job now takes 3.2 s at both times.

**Cost.** A dealer whose statuses stall for a second while its offer is awaited can cause one more round.

**Still open.** The job waits for the new parties' start, and its deadline is postponed until the retirement, by up to about 5 s.
The 12 s that a party's failure at the seal once added on real processes were not measured again, and may have had a further cause.
