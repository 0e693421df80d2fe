# CPU time outside compute tasks

## Problem

A single job took 0.68 CPU s per party after due, of which 0.26 s were compute tasks. The rest moved 28 MB each way.
The profile was flat, with the scheduler on top: a party was switched out 3,900 times in 3.5 s, and in these virtual
machines each wake-up costs an interrupt between cores and starts with cold caches. A message woke an I/O thread when
it reached the socket, again when its emulated latency had passed, often the second I/O thread, and then the event loop.

## Changes

| change | reason |
| --- | --- |
| the connections run on the thread of the event loop, unless `io_thread_count` is above 1 | no hand-over per message in either direction |
| emulated sockets are polled every 20 ms, through a second epoll instance | the wake-up at the sending time exists on no real link; arrival times are unchanged |
| ticks, keepalives and the polls of the emulation have one phase | they share a wake-up |
| a heartbeat leaves up to half an interval early if a control message goes to all peers | one TLS record and one system call for both; no interval grows |

They went in as one commit and have no measurements of their own. Quiet Zen 3 machine, e5e46a8 and c57edb2
alternately, per party and job:

| | before | after |
| --- | --- | --- |
| `single`, CPU after due minus compute tasks | 0.29, 0.25 and 0.30 s | 0.14, 0.12 and 0.15 s |
| `single`, CPU before due | 0.69, 0.37 and 0.39 s | 0.28, 0.27 and 0.28 s |
| `single`, peak memory | 113 to 117 MB | 91 to 94 MB |
| `single`, job time | 4.05, 3.79 and 3.81 s | 3.84, 3.81 and 3.87 s |
| `burst`, CPU after due | 0.67, 0.60 and 0.62 s | 0.62, 0.58 and 0.53 s |
| `burst`, slowest job | 9.26, 8.57 and 8.76 s | 9.14, 8.87 and 8.66 s |

On a loaded Zen 5 machine, `perf` counted 1,100 to 1,200 context switches of these threads instead of 3,900. With 31
parties and 2,000 rows it counted 2,250 instead of 5,800, and 0.38 s instead of 0.60 s; other changes had lowered the
traffic of that run from 41 to 30 MB.

## Floor

**The aim of 0.1 s is missed by about 0.04 s.** Shares of the remaining samples, at a load average of 80:

| part | share |
| --- | --- |
| `writev` and `read`, with the loopback TCP stack | 18% |
| AES-GCM, rustls and copies | 16% |
| `epoll_wait` and the scheduler | 14% |
| tokio | 15% |
| the protocol and its maps | 10% |
| the allocator, the emulation, framing and the rest | 27% |

The first two rows, a third of the time or about 0.05 s, are the floor of TLS over TCP. Most of the rest is paid per
wake-up. A job has about 400 pieces and 500 control messages per party, each with its own arrival time. Handling
them in batches of a few milliseconds would lengthen each of 39 hops, so it was rejected.

## The cost of a wake-up

The Zen 5 machine has faster kernels, and still took more CPU time per job than the Zen 3 machine. Its event loop alone
took 0.14 to 0.20 s, rising with the machine's load. A loop in C shows the cause: a 100-byte message over loopback TCP
costs 9.5 microseconds there, a sleep of 3 ms costs 36 to 61, and both together cost 80 to 107. The same code is thus about
five times slower after a sleep.

One party's wake-ups during 3.3 s of a job, by the events that they handled:

| events | wake-ups | microseconds each | ms |
| --- | --- | --- | --- |
| a tick, with the control messages that it sends and the emulation's reads | 122 | 279 | 34 |
| heartbeats or progress reports | 324 | 86 | 28 |
| pieces | 202 | 123 | 25 |
| a finished task, with the pieces that it sends | 76 | 230 | 17 |
| none: part of a message, a send window or a keepalive | 198 | 78 | 15 |
| others, and several kinds | 193 | 207 | 40 |

The number of wake-ups follows the job's duration and hops more than its size, so a job of 500 rows pays most of this
too. The handlers of `Party` take only 20 ms. In `burst` the thread takes 40 to 43 ms per job and is busy for a quarter of
the time. A third of that is system calls, a tenth `memmove` and a fifth the handlers.

Two runs differ by more than any remaining change gains. So in a *paired run*, half of the parties of one cluster use
each variant, and a second run swaps the halves. The cells are CPU ms per party in a window of 3 s for `single` and
4 s for `burst`, with one figure per seed.

| variant | measured | before | after | kept |
| --- | --- | --- | --- | --- |
| [mimalloc purges after 30 s](allocator.md#small-objects) | `single`, process | 285, 324 | 270, 313 | yes |
| link-time optimization with one code generation unit | `single`, process | 246, 306 | 231, 294 | no; the build takes three times as long |
| the emulation reuses its buffers, and omits the read that finds a socket empty | `single`, event loop | 179, 202, 173 | 178, 201, 177 | no |
| compute threads at nice 10 | `burst`, event loop's wait for a core | 162 | 143 | no |
| checkpoints leave the page cache once written | `burst`, other threads | 3,373 | 3,372 | no |
| the executable's code on huge pages, halves not swapped | `single`, event loop | 200 | 204 | no |

Only fewer messages would gain more. Heartbeats and progress reports cause about a third of the event loop's time in
`single`, but failure detection and the cancellation of sends depend on their rate.

## One I/O thread in `multiply-burst`

Commit 97b41b4 on Zen 3 machines, seeds 1 to 3, alternately. **One I/O thread is slower here, and misses the target of
12 s in two of three quiet runs.**

| `io_thread_count` | slowest job, s | CPU s per party and job | slowest job on a busy host, s |
| --- | --- | --- | --- |
| 1 | 13.39, 11.65, 12.21 | 0.96, 0.89, 0.91 | 13.99, 13.12, 13.35 |
| 2 | 11.50, 11.02, 11.14 | 0.93, 0.92, 0.91 | 14.27, 11.66, 12.41 |

Side by side on the Zen 5 machine, three rounds of `single` took 0.31 CPU s after due with one thread and 0.38 s with two.

## Rejected and not tried

- One I/O thread beside the event loop gained nothing on the quiet machine: 0.64, 0.70 and 0.70 s against 0.68, 0.68
  and 0.67 s. The hand-over to the event loop remained.
- Replacing crossbeam's spinning receiver with flume gained less than the noise.
- `SO_RCVLOWAT` would suppress the early wake-up without a second epoll instance, but neither `socket2` nor `rustix`
  exposes it.
- Omitting keepalives while data flows would let a gap reach 1.6 s, and a freeze of 3 s would then close connections.
- Not tried: kernel TLS.
