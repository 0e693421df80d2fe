# A party with a slow uplink sent other banks' inputs ahead of its own

**Found by** a model testing stalls.

**How it showed.** A party with an uplink of 1 Mbit/s became the forwarder of a neighbour, or the gateway of banks without a party. Their inputs were soon saved
through another party, but it still sent all its copies, 3.4 MB per input. Its own bank's input and the report took 28 to 41 s, where the link needs 6 s.

**Cause.** Foreign copies shared the queues with the own bank's ranges. A copy is one large range, so no receiver could answer that it had the bundle already.

**Fix.** Once the foreign copies have saturated the link, they are cancelled whenever the own bank has a bundle to send, and continue afterwards. The forwarder also sends each
target one query on the control connection. A target that has the bundle, or gets it later, reports that, which cancels its copy.

**Rejected.** Dropping the foreign bundles fails if this party is their only route. Changing to small ranges at the first sign of saturation
would discard almost complete copies on links of 30 to 100 Mbit/s.

**Tests.** `a_slow_gateway_sends_the_input_of_its_own_bank_first` and `a_slow_forwarder_stops_its_copies_once_another_has_delivered_them`.

**Cost.** A cancelled partial range is sent again. What the kernel has accepted cannot be cancelled.
