# Transport and link emulation

## Problem

In a burst each of 11 parties sends and receives about 1 GB at 1 Gbit/s, while small messages decide
the job time. So bulk data must be preemptible and cancellable, and little of it may sit below the
scheduler. The emulated links must keep that property, or the benchmarks would measure the emulator.

All figures are from `measure_transport` on a 32-vCPU EPYC machine that was compiling other code at
the same time. The load average is given where it matters. Differences under about 10% are noise.

## Decisions made on paper

| question | rejected | chosen |
| --- | --- | --- |
| hello | a first message, which costs a third round trip or lets the dialer start before it is checked | the ALPN name |
| who dials | the lower index only: a restarted party waits for its peers' backoff. One connection per direction: twice the sockets, and the return direction needs 4.5 round trips | both, with a tie-break |
| where latency is held | at the sender: SIGSTOP would freeze data in flight. In the kernel: 1 Gbit/s for 150 ms is 19 MB, more than a socket buffer | at the receiver, in user space |
| a receiver's cap | credits from the receiver: more messages, and no sharing with a bank's clients. A locked file: a frozen holder stops everyone | atomics in a mapped file |
| silence | a deadline: a thawed process would close all its connections before reading them | counted ticks, with missed ticks skipped |

## Measurements

The first version, at a load average of about 18: on 1 Gbit/s links it reached 974 to 980 Mbit/s per
party, the first link latency included, at 2.4 CPU s/GB. Control probes arrived 0.1 to 0.5 ms after the
link latency, and urgent bulk probes 10 ms after it. Without emulation it reached 4.9 Gbit/s on one
thread at 1.6 CPU s/GB. Parties were connected to all peers after at most 603 ms, with round trips of
up to 300 ms.

CPU per GB *falls* as the machine gets busier (2.4 s at load 18, 2.0 s at 27, 1.7 s at 70), presumably
because late wake-ups handle more data each. Only runs made side by side can be compared.

The profile is flat: kernel 47%, copies in user space 14%, AES-GCM 9%, which is the floor of 0.2 s/GB.
We had expected the cipher to matter more than the loopback TCP stack.

Variants on 1 Gbit/s links, three at a time, with the load rising to 98. CPU s/GB of each run, sorted:

| batch bytes | `TCP_NOTSENT_LOWAT` | congestion control | CPU s/GB | bulk probe delay |
| --- | --- | --- | --- | --- |
| 65,536 | 32 KiB | BBR | 1.68, 1.69, 1.87 | 12 to 15 ms |
| 65,000 | 32 KiB | BBR | 1.63, 1.67, 1.77 | 12 to 15 ms |
| 65,536 | 32 KiB | Reno | 1.86, 2.18, 2.19 | 13 to 17 ms |
| 65,536 | 4 MB | BBR | 1.59, 2.03, one run without a result | 10 to 13 ms |
| 65,000 | 4 MB | Reno | 1.57, 1.59, 2.00 | 11 to 14 ms |
| 130,000 | 4 MB | Reno | 1.56, 1.90, one run without a result | 18 to 22 ms |

- A batch of 65,536 bytes plus TLS overhead left as two TCP segments (`ss -i`). 65,000 bytes fit one,
  and gained about 3% in the side-by-side runs. Kept.
- Emulated sockets go without `TCP_NOTSENT_LOWAT`, because the limiter already bounds their backlog.
  The table shows no gain beyond noise.
- Twice the batch size saved at most 5% and added about 8 ms to urgent messages. Rejected.
- aws-lc seeds its generator from CPU jitter, which was 1.8% of the profile, or about 40 ms per process:
  a fifth of the CPU target of `input submit`. `.cargo/config.toml` selects the operating system's
  generator. A build outside the checkout keeps the jitter source.

Not tried: kernel TLS, and shared memory in place of loopback TCP for emulated links. The second would
remove most of the kernel time, and would also hide a cost that real parties pay.

## Failures

- A measurement that queued 500 MB for one peer never ended: the queue dropped what exceeded its
  320 MiB, as designed. The example now refuses such options.
- One of five runs with 100 parties, at a load average above 100, ended with an error in every process.
  The example exits on any lost connection, so one loss spreads to all. The first error was not
  recorded. The suspect is a simultaneous dial whose losing connection closed after 1 s, before a
  starved peer had switched to the winner. It now stays open for 3 s.
- 100 idle parties use 2 to 3 cores together, mostly for 25,000 keepalives per second. Rarer keepalives
  on bulk connections would nearly halve that, but a silent bulk connection would then outlast the 5 s
  in which it must be redialed.
