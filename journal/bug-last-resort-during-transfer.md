# The last resort interrupted a layer that a slow link was still transferring

**Found by** a model testing transfers on slow links.

**How it showed.** With one of 4 dealt parties killed and one at 1 Mbit/s, a report of 60,000 rows had two epoch changes and no further layer in 130 s.

**Cause.** Only the leading layer and dealing counted as progress. The layer took over 15 s, and each epoch repeated its transfer.

**Fix.** The timer also restarts when a quorum or the party itself reaches a layer, or a piece of its layer arrives. An attempt has finitely many of those events. It pauses during a chunked transfer
with a peer that every quorum contains. That pause alone was tried first, and failed because a piece below 8 MiB is sent whole the first time.

**Test.** `the_last_resort_waits_for_a_transfer_that_the_quorum_needs`.

**Cost.** A real stall on a bare quorum lasts longer by the time of the transfers that are repeated in it. A single whole piece that takes over 15 s still starts an epoch, after which the timeout doubles.
