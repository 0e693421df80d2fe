# Slow dealers counted as overload

**Found by** a model that searched for stalls.

**How it showed.** Five of 16 uplinks dropped to 1 Mbit/s while bundles were dealt, and five fast parties lacked one. A job of 5 s had no result after 45 s.

**Cause.** A party that waits for a dealer is late, and is suspected like the dealer. Ten suspects of 16 looked like [overload](../overload.md#mass-suspicion-on-real-processes),
under which suspicions are ignored. The slow parties then counted toward the quorum, so nothing replaced their dealings.

**Fix.** The parties that report a missing dealing are left out of that comparison. It matters only while the other parties are at least 2t+1, since an epoch or a
generation starts anyway below that. At most t of those are slow, so the healthy ones are their majority. Under overload most parties that lack nothing are suspects too, and the rule applies as before.

**Rejected.** Not suspecting a waiting party: it reports that only after a timeout, when the suspicion has begun, and claims must not prefer it as a holder.

**Test.** `slow_dealers_are_replaced_although_as_many_parties_wait_for_them`. `one_blocked_party_starts_no_epoch_while_most_parties_are_suspected` guards the other side.

**Cost.** An overloaded cluster needs more suspects to be recognized while parties wait for dealers.
