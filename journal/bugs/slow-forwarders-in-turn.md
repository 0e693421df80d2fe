# A slow bank sent its input to one slow forwarder after another

**Found by** a model testing stalls.

**How it showed.** A bank at 1 Mbit/s whose three nearest peers were as slow sent four copies. The report took 16 s, against 6 s with those peers cut off.

**Cause.** The sender can measure only what a forwarder receives, which its own link limits. An idle party does not know that its uplink is slow, so the forwarder
failed only after a whole copy and a timeout.

**Fix.** A party at which another bank's bundle arrives slowly sends 13 kB of padding to three peers at different distances. If none gets it at 12 Mbit/s, its statuses say so.
The sender then changes to a party of medium distance without a new probe. It skips at most n-(2t+1) parties this way, so wrong samples cannot exclude all forwarders.

**Rejected.** Clearing `can_forward` would let a loaded host exclude every party, after which the slow link carries a copy for each. Letting a slow
forwarder pass the bundle on costs a whole copy's time per slow party.

**Test.** `a_slow_link_carries_no_whole_copy_to_a_slow_forwarder`.

**Cost.** 39 kB per party and 10 s, only while a slow bank sends to it. A wrong sample costs the bank about half a second. The status has a new field.

If every link is below 12 Mbit/s, the samples are right and the changes gain nothing. In the model of the transfer tests, one input took 3.9 s instead of 2.6 s with all links at 8 Mbit/s,
and 6.8 s instead of 5.0 s with the bank's at 1 Mbit/s. The loss is bounded by n-(2t+1) partial copies per route. Stopping earlier was rejected: until that many forwarders
are slow, the sender cannot tell this from the case that the fix is for. `a_bank_keeps_its_forwarder_if_all_links_are_equally_slow` is the expected failure.

**Why keeping the forwarder has a price.** Until a second party has measured its uplink, the sender sees the same messages whether only its forwarder is slow or all are. So it must leave in both cases, or wait in both for other parties' samples.
Asking for those after the first verdict delays the escape from a slow forwarder by two round trips. Asking before it costs n-(2t+1) further samples in every slow submission.
Either way, false verdicts would then keep a bank at a forwarder that is really slow, whereas now one costs half a second. Idle connections with BBR [pace at a low rate](tcp-after-datagrams.md), so they may be common. Neither variant was built.

[The scheduler](../upload-scheduling.md) has since replaced the samples. A relay declines only if its queue would take 6 s, and that test passes.
