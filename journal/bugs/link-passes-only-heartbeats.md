# A link that dropped full-size packets stalled a bare quorum

**Found by** a model testing the transport.

**How it showed.** With a path MTU black hole between two members of a bare quorum, jobs stayed at layer 0 and every party was `ready`. The same link was bypassed when it was cut.

**Cause.** The router took any message as proof of the whole link. Heartbeats passed on the control connection, while the bulk connection stalled and was redialed again and again.

**Fix.** The router ignores a link from the loss of either connection until both are back. After a loss, the dialer pads its greeting to a full segment, the answer is padded too,
and the dialer confirms it. Without that confirmation, the accepting end would count a link that is faulty in its own direction.

**Rejected.** A hold-down timer returns to the faulty link at each expiry, and stalls the job for another silence timeout.

**Tests.** `tests/endpoints/black_hole.rs` and `heartbeats_do_not_restore_a_link_that_lacks_a_connection`.

**Cost.** A reconnection takes one more round trip and two segments. The fault is still noticed only by the silence timeout of 4.8 s, once.
