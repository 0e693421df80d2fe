# The connections of a submitting client

## Problem

On separate machines, 250 banks with 30 processes each took 211 s, and 43 s with two processes per bank at a time. A client then used 0.82 CPU s instead of 0.05.
Three rules of release 0.5.0 answered a slow party with more load.

| rule | load |
| --- | --- |
| One connection error, one refusal or a request of 1.2 s made a client dial all parties, for good. | 11 connections per process, each with keepalives and with a copy of every request |
| A relayed request was signed and relayed again every second. | ten verifications per second and waiting request |
| Above its descriptors a party closed a connection without a word. | a TLS handshake every 0.5 s per client and party |

## Design

A relay reaches every party, so one connection suffices, and further ones are only a hedge against a bad gateway. [The manual](../docs/design/transport.md#connections) has the rules.

- **Handshakes and connections have separate budgets.** A frozen party completes TCP handshakes, so only a TLS handshake shows that it runs. Waiting for a request's timeout would take 15 s per
  frozen party at 100 parties. The search therefore starts another handshake every 0.6 s, and keeps only the first that completes.
- **The next party is random**, not the next nearest. The clients of a failed party would otherwise all move to its neighbour, and frozen neighbours would come in a row.
- **A full party names a time.** The times are 3 ms apart, so the returning clients cost it a bounded share of a core however many they are. The refusal follows the TLS handshake, because
  the share that protects a member from the others needs its identity.
- **Waiting processes have no connection.** 45,000 idle connections at seven parties would cost each 8,000 keepalives per second in both directions. So the banks without a party
  share 2,048 turns, at least 4 each. The processes of a host queue for them in a file lock, which costs nothing and keeps their order.

| not built | why |
| --- | --- |
| A plaintext greeting with the party's load, before TLS | It costs a round trip, and an older client could no longer name the versions. |
| One process per bank that takes the others' files over a local socket | A manifest does that without a second protocol. |
| Turns that end when the party reports no queue | The signal arrives after 2.5 round trips, and never from a frozen party, so each wave of processes would pay for that. |

## Corrections after the first measurements

Each figure is from a development build on a busy host, with 11 parties and emulated links of 20 to 150 ms.

| what | before | change | after |
| --- | --- | --- | --- |
| A waiting process read the roster, to learn its number of turns. | 30 ms and about 20 MB each at 1,500 banks, on hosts with 1,875 processes | A process with a turn writes that number to the cache. | no roster until its turn |
| One of 600 banks submits 30 inputs to an idle cluster. Release 0.5.0 takes 1.4 to 4.3 s. | 10.0 to 15.4 s, and 5.8 to 11.0 s with a manifest | An input that is saved within 4 s adds two turns, and a slower one removes one. | 4.1 to 6.2 s, and 2.6 to 5.0 s |
| Every 15 s of waiting added a turn, also in a queue that moved. | by count, 10 processes per bank after 90 s | Only the time in which the queue stands still counts. | 4 |
| A submission with four of the parties frozen, its own among them. Release 0.5.0 takes 1.5 to 2.3 s. | 1.5 to 3.3 s | A search after a failure starts with two handshakes. | 1.4 to 3.2 s: no measurable gain in eight submissions |

With every link at 25 Mbit/s, 119 banks saved two inputs of 20,000 rows in 19.3 s, and in 22.4 s if none had the list. The links need 12.6 s, and about 3 s more for the lists.

## Gateways of many banks

A gateway sends a copy to each party, so on average its uplink carries as much as its downlink, and any imbalance is the limit. With the nearest party, that is the party that most banks are near.
Above 32 banks, the concurrent submissions of a bank without a party therefore start at different parties. A lone one keeps the nearest. This is by count: emulated links have no sites.

## Manifests

One bank with a party saves 30 inputs, in seconds over four runs, or two for Python. A manifest gains little for such a bank: it saves the processes, rosters and connections of many banks.

| rows | 30 processes | `--manifest` | `PUT /v1/inputs` | Python |
| --- | --- | --- | --- | --- |
| 100 | 0.5 to 0.9 | 0.4 to 0.5 | 0.7 to 0.8 | 0.5 to 0.8 |
| 40,000 | 1.5 to 1.7, and 8.1 at a load average of 140 | 1.3 to 2.1 | 2.2 to 2.6 | 1.9 to 2.3 |

The slow run probably had the six turns of a saturated host.

## Turns

- **A process waits in the order of its job's name**, which [the parties share](upload-scheduling.md#job-by-job). It sleeps on the lock of the process before it, so only the first one polls. Holders with later jobs
  count only toward twice the limit. Otherwise the four processes that start first would keep the bank's earliest job waiting.
- **A gateway reports how many banks use it**, and the 2,048 turns are divided by that. This replaced two further turns per input saved within 4 s, which needed three waves: a lone bank of 600 takes 1.9 s instead of 4.2 s.
  In the first moments of an hour the count is too low, which by count adds about 4,500 processes at 1,500 banks.
- **A saturated host no longer falls to six turns.** That rule dates from clients that dialed all parties. It made a slow host's bank pay five waves of round trips, which fits the 10 to 13 s that one such
  bank took on separate machines. Without it, 416 processes on 4 cores take 0.96 times as long as two per bank. `quorate-bench overload` was not repeated.

## Still open

- The 2,048 turns are an estimate. Only separate machines can tune it.
- A submission takes four round trips before its upload: TCP, TLS, the definition and the slot. The slot of a single job could be read with its definition.
- At 1,500 banks, parsing the roster is a third of a process's CPU time, and decoding a list of 40,000 rows a tenth. A manifest pays both once.
