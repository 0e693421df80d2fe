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

**Rejected.** Ending the datagrams at every reservation: fast lossy links are reserved for a moment too. A pause of 20 s after heavy loss alone
was tried: it expired between two jobs, missed the links of the slow party itself, and submissions still took 16 to 104 s on a saturated host.

**Tests.** `an_overflowing_queue_enables_no_datagrams`, `congestion_ends_the_use_of_datagrams`, and both tests in `tests/endpoints/black_hole.rs`.

**Cost.** A lossy link starts to use datagrams 0.8 s later.

## The second attempt

`quorate-bench slow-bank --slow-bank-mbit 1 --loss-percent 0` still waited 26 to 49 s, against 7 to 9 s on emulated links. A model sampled every socket of the slow party once a second, and logged its messages.

**Wrong guess.** The party does not fetch the list from every peer at once. It asked one peer at a time, but withdrew the request every few seconds.

**Causes and fixes.**

| cause | fix | test |
| --- | --- | --- |
| Two BBR connections keep a queue of 100 ms full. With ten, half of all bytes were retransmissions, and up to 16 connections were in backoff. | A bulk connection that overflows a slow link uses Reno. | `only_heavy_loss_behind_a_long_queue_at_a_low_rate_is_an_overflow` |
| A reservation left 30 to 60 kB in each peer's socket, 4 s of the link in all. A larger backlog was reset, even on the connection that carried the list or the upload. | The backlog is paced at 4 kB/s. It is reset only if a client waits for a message behind it. | `only_a_lossy_backlog_to_a_reserved_link_is_throttled` and the tests after it |
| A few lost heartbeats made peers silent. Messages then took relays, and the party saw no quorum without itself, joined jobs and fetched their data. | The links of a standby may be silent for 2 s longer. | `only_the_links_of_a_standby_may_lose_heartbeats_for_two_seconds` |
| Each return of a peer, and outside a reservation each second, withdrew a request. That discarded a partial chunk, and left 40 kB in one more socket. A list of 1.2 MB was incomplete after 30 s. | On a slow link, requests go to two peers, and last while those deliver. | `a_request_over_a_slow_link_lasts_while_its_source_delivers`, `a_party_on_a_reserved_link_requests_from_at_most_two_peers_at_once` |
| After a retransmission, TCP delivers several ranges at once. The sender took that for a fast link, and replaced its forwarder after 0.15 s of silence, or because a sample seemed faster. | Such bursts do not count, an unmeasured forwarder gets more time, and a congested link carries no samples. | `transfer::route::tests` |
| A fast forwarder called its link saturated for a moment while it sent its own bank's input, and the sender started again elsewhere. | A very slow sender stays, unless the forwarder's uplink sample fails. | `a_very_slow_link_leaves_a_saturated_forwarder_only_if_its_uplink_is_slow` |

Each row below is one run with 11 parties and 40,000 rows. Two clusters shared four cores of a host with a load average of 90 to 470, so single figures are noisy.
The first two rows are release builds, and the others development builds. The changes accumulate, except in the rows in italics.

| version | three submissions 10 s after their jobs' creation, s | `slow-bank`, wait in s |
| --- | --- | --- |
| before | 10.1, 10.1, 12.2 | 48.8 |
| *a pacing rate for each socket that adapts to loss; second run* | *12.5, 13.4, 11.5; 9.7, 8.0, 17.1* | *11.1; 37.3* |
| bursts ignored, and a first form of the rules for requests | 11.2, 14.2, 7.7 | 12.3 |
| *with longer silences* | *7.6, 10.2, 7.8* | *20.3* |
| the paced backlog | 6.7, 8.4, 7.7 | 12.9 |
| the final rules for requests, no samples, longer silences | 8.3, 7.3, 8.3 | 10.0 |
| *Reno on all links of that party; the same without longer silences* | *6.0, 5.8, 5.8; 6.8, 7.6, 7.6* | *10.4; 11.3* |
| Reno after an overflow; second run | 7.0, 10.5, 7.2; 6.1, 17.5, 10.7 | 11.0; 10.7 |
| the two rules for forwarders | medians of five runs: 8.3, 6.7, 7.0, 9.0, 7.5; the longest was 9.5 | 9.3, 9.9, 10.0, 9.9 |

**Rejected.** The adaptive pacing rate lost no connection, but a connection that had shared the link took many seconds to speed up, so requests timed out.
Reno on every reserved link would carry under 1 Mbit/s at 1% of random loss. Keeping every request at a peer's return made a party that a bare quorum needed
wait 3 s for a lost one, which `dealers_that_die_halfway_before_due_cost_at_most_an_epoch` showed.

**Cost.** A standby that is frozen or cut off is noticed 2 s later, and so are the peers of one with a slow link. For up to 20 s after a slow upload, a party replaces a source that has failed after 3 to 5 s instead of 1 s.
A connection that used Reno can stay slow for 4 s after its link has recovered. A bank below 4 Mbit/s can lose a copy to a busy forwarder of 12 to 25 Mbit/s, and leaves an unmeasured one 0.6 s later.

**What remains.** A submission takes 5.5 to 9.5 s, against 4.3 s on emulated links. The probe's padding costs about 1 s, and each connection overflows the queue once before it changes to Reno. The connections of clients keep BBR.
