# Proving the declared ranges of a program's inputs

## Problem

Only a bank's own client checked the declared ranges. With an altered client, the square of a total of 2^31 came out as 2, which is
within the output's range, so the recipient accepted it. An expected failure had recorded this.

## Options

The last one was built, and the first for stored inputs. The other costs are counted, for an element of 51 bits, which alone takes 8 bytes.

| option | cost per element | why not |
| --- | --- | --- |
| Compare in the circuit. | 2 comparisons, about 2 kB opened | It runs after the job is due, so the bank cannot correct its input. A sum of 11 arrays of 40,000 would open 0.9 GB. |
| Share the bits, and check `b * b = b` at degree 2t, like the [sharing proof](sharing-proof.md). | 408 bytes | The largest input would take 2 GB per party. |
| Share the bits, with a fully linear proof as in Prio3. | 408 bytes | The same size. It needs only degree-t shares, which the chosen option keeps. |
| LogUp: share 4 limbs, and the inverse `1/(r - limb)` of each in GF(p²). | 96 bytes | The largest input would take 400 MB, twice the limit of a bundle. The inverses depend on a challenge, so the client deals twice. The check has degree 2t: one wrong receipt among 2t+1 lets a false proof pass. |
| **LogUp whose sum is a fully linear proof (GKR).** | 37 bytes at 40,000 elements, and 30 at 4 million of 60 bits | |

GKR needs no inverses, so a lookup costs time but no bytes. Each limb can then take two lookups, of itself and of its distance from its
maximum, and one table serves all ranges of an input. With a table per range, 256 arrays of 16,384 elements would have exceeded the limit of a bundle.
[The manual](../docs/design/range-proofs.md) has the method and the measured times.

The price is the client's time: it runs the sumchecks, and then the verifier of t+1 parties. With PRSS that expands 4 x 120 keystreams
instead of 165. The arithmetic is scalar and uses one core. Neither was optimized, since it precedes the job.

## Who opens the verdict

| option | why not |
| --- | --- |
| The parties exchange their shares. | It needs a message, retries, state for each upload and error correction, and adds a hop. |
| **The client publishes the polynomial, and each party checks its own point.** | The storage receipts are then the certificate. |

A false verdict can agree with any t parties. If the proof were only attached to the upload, a client could send three groups three proofs, and
collect 2t+1 receipts for one header. So the header names the proof.

The sharing proof stays, and covers the witness too: a client with inconsistent shares could otherwise choose among 2^88 sets of t+1 parties at 100.
For the same reason, seed hashes grew from 16 to 32 bytes. That adds 2,640 bytes to a masked header at 11 parties, or 0.8% of a report's upload.

## Naming the bank

A client stops after t+1 refusals, and with dealt randomness the t parties that need only the headers refuse first. The quorum of a later
status may contain just one of those t+1. Each party therefore announces its refusal to its peers. The list is not stored, because no
decision depends on it.

## Inputs without a proof

Their clients are gone, so the job compares them in its first stages. The program could return an error after a revealed failure.
But the engine builds a stage before the previous one is certified, so corrupted memory could name an honest bank. The bank's index is
therefore the job's result, which is certified like any other.

## Verification beside other jobs

Verification first ran in the compute pool with the highest priority, and a bundle that had to wait was unpacked on the event loop every 250 ms.
The test load was 12 of the largest inputs at once, at 4 parties with 2 compute threads each and links of 10 to 20 ms, beside a sequence of reports that
take 0.5 s alone. Each figure is the worst report of one run on a heavily loaded host, with PRSS and then with dealt randomness.

| design | from due to result, s | the report's submissions, s |
| --- | --- | --- |
| the compute pool | 7.4, 7.8 | 9.9, 7.4 |
| one separate thread, which also unpacks | 0.8, 1.4 | 10.8, 16.7 |
| **two separate threads; a large bundle leaves its bank's share of memory to small ones** | 2.5, 1.3 | 6.4, 7.1 |

With one thread, the last large input was saved after 74 and 39 s, and with two after 39 and 33 s. A lower priority was not tried, since each layer would still wait for a running task.
A submission still waits behind its bank's earlier bundle in the sender.

Memory remains a known issue: 11 such inputs took each of 11 parties to 1.6 to 2.0 GB, under a budget of 1 GiB, and one report on that saturated host to 25 s.
A common limit on admitted bundles would let a few slow banks block all others, so it needs bundles that can wait on disk.
