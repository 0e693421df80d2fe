# Over real TCP, the connections of a party at 1 Mbit/s collapsed

**Found by** a model testing the transport.

**How it showed.** With a drop-tail queue of 100 ms, an input that needs 2.4 s took 12 to 29 s, and the party lost 40 to 100 connections. The link emulation loses no packet, and hid it.

**Cause.** The peers' preparations and pieces overflow the slow downlink. The smoothed round-trip time lags behind the queue, so the first drops counted as random loss, and
each of the 20 connections dialed QUIC in both directions. The handshakes, the windows and the repetitions on TCP multiplied the load, until TCP's backoff exceeded the silence timeout.
Each new connection dialed QUIC anew, and the closed sockets kept retransmitting.

Three rounds each, with the socket options changed by a preloaded library:

| variant | submission, s |
| --- | --- |
| unchanged (two rounds) | 28.3, 22.2 |
| Reno, and a reset at every close (last two rounds) | 19.6, 27.9 |
| BBR, a reset, `TCP_NOTSENT_LOWAT` of 4 KiB (last two rounds) | 10.5, 18.5 |
| UDP blocked, Reno, a reset | 6.7, 7.2, 10.0 |
| UDP blocked, BBR, a reset | 6.2, 8.7, 8.1 |

The first guess, that BBR's disregard of loss was the cause, was wrong.

**Fix.** A loss counts only if the queues are still short 0.8 s later. A slow link that is reserved, or that retransmits over a fifth of its packets, carries no datagrams
until TCP's window shows a fast link. That state outlasts reconnections. A silent connection is reset, and one whose frame is still arriving is not silent.

Submissions then took 8.2, 7.7, 7.1 and 7.8 s, and waits 9.4 to 10.9 s. Without the last of these changes they took 7.3, 8.9 and 12.5 s.

**What remains.** That is still three times the link's time. Each peer has 30 to 50 kB in its socket when the link is reserved, and BBR sends those at 50% of loss for
about 4 s. With four clusters on four cores, variants with Reno, with a lower threshold for resetting that backlog, and with a smaller `TCP_NOTSENT_LOWAT` took 9 to 32 s, so they could not be compared. Beside only one small
cluster, the lower threshold took 6.9, 13.9 and 19.1 s, and the smaller `TCP_NOTSENT_LOWAT` 7.9, 7.6, 7.6 and 16.8 s. Neither was kept.
`quorate-bench slow-bank` at 1 Mbit/s waited 8.4 and 9.4 s over TCP.

Later runs of that scenario, on 4 or 8 cores of a busy host, waited 13 and 46 s before the [changes to reservations](reserved-links-stall-preparations.md), and 26, 32 and 26 s after them.
Emulated links took 7.9 and 9.4 s. In the one run whose log was read, the upload took 6 s but started 22 s late: the slow party had lost 18 connections since the job's creation, while it had to fetch the list.
The likely cause is that it asks every peer at once, and that a reserved link suspends the timeouts which would reduce that to two. No fix has been tried.
`a_party_on_a_reserved_link_requests_from_at_most_two_peers_at_once` is the expected failure.

**Rejected.** Ending the datagrams at every reservation: fast lossy links are reserved for a moment too. A pause of 20 s after heavy loss alone
was tried: it expired between two jobs, missed the links of the slow party itself, and submissions still took 16 to 104 s on a saturated host.

**Tests.** `an_overflowing_queue_enables_no_datagrams`, `congestion_ends_the_use_of_datagrams`, and both tests in `tests/endpoints/black_hole.rs`.

**Cost.** A lossy link starts to use datagrams 0.8 s later.
