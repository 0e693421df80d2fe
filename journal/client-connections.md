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

A relay reaches every party, so one connection suffices, and further ones are only a hedge against a bad gateway. [The manual](../docs/transport.md#connections) has the rules.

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
