# A trace of each job

## Problem

Every table of phases came from a script that parsed log messages and polled the metrics of each host. It needed access to all hosts, broke with
each renamed message, and could not say for what a job waited. A risk desk with a late report had nothing at all.

## Options

| option | cost | why not, or why |
| --- | --- | --- |
| A job key and a phase on every action, with queue, start and end times in the compute pool, the storage threads and the send queue | changes every `spawn_task`, `write_blob` and `send_message` | It attributes resources, but a group commit or a coalesced message belongs to many jobs, and waiting is the absence of an action. Not built. |
| Spans of `tracing`, exported to a collector | a service per bank | No bank sees the others' spans, and the question is always which machine was last. Not built. |
| Sampling each job's state on the tick | a scan of all jobs every 20 ms | Tasks of a few ms fall between ticks, and the scan grows with the open jobs. Not built. |
| **Classifying the job's state after each of its events** | one match and one map lookup per event; an allocation only when the activity changes | The engine's state already says what blocks the job. The activities sum to the job's time, which a test checks. |

Resources are measured per process instead: cumulative counters every 100 ms, which a party interpolates at any times that a client names. The client
needs two requests, because the interval of interest (until 90% of the banks have saved) is known only from all parties' answers to the first.

## Limits

- `computing` includes the time in the pool's queue. The cores' load beside it tells the two apart.
- `pieces` covers latency, transmission and the slowest needed peer's own delay. The links' rates beside it tell them apart.
- "Sending" counts the transport's queue, and not the kernel's.
- A bank's trace begins at its first request, so process start, parsing and the handshakes are not in it: about 0.1 s beside its own party.
- A party returns sums over the requested jobs, so an answer grows with the banks and not with the jobs. Percentiles of single submissions come from the clients.
