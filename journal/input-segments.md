# Inputs in shared files

## Problem

A party spent 9.4 CPU ms per submission of 40,000 rows, against a target of 3. `perf` and the threads' run times divided that as follows, with 11 parties, 99 manifests of 8 jobs,
a development build and a busy host.

| part | ms, with a file per blob | ms, with segments |
| --- | --- | --- |
| compute pool: 4.1 expand the masks, 0.4 are signatures and key agreements | 4.96 | 4.70 |
| event loop, with the sockets, TLS and the link emulation | 2.74 | 2.76 |
| writes and syncs of blobs | **1.58** | **0.42** |
| records and reads | 0.11 | 0.12 |

The guess was that storage and signatures were most of it. The masks are, and only coded inputs reduce them. With those, two files and four syncs would have been the second-largest part.

## Design

[The manual](../docs/design/storage.md#blobs) has the rules. These are the reasons.

- **Only uploaded inputs share files.** Lists and records stay for up to a year. One of them per segment would keep it as a sparse file, which `tar` expands. Compaction would avoid
  that, but a blob that moves can escape a backup that copies a running party. For the same reason a repeated write keeps the first copy.
- **The slots are in a table, not before each blob.** A start then reads 32 KiB per segment instead of a header per blob. A corrupted slot loses one blob, and nothing has to search a bank's bytes for the next header.
- **A slot has a flag that is written after the sync.** One sync covers data and slots, so a power loss can keep a slot without its data. The party would count that blob as held,
  and sign for it. A start verifies the data of the slots without the flag, which are at most the last commits.
- **A deletion syncs between the slot and the hole**, for the same reason. Concurrent deletions share that sync. A start punches the holes that a power loss has undone.
- **A commit has its segment exclusively**, and opens it by its path. Concurrent syncs of one descriptor can take each other's errors, and an open descriptor would accept writes to a file that another program has deleted.
- **Commits overlap on a slow disk**, at growing distances, as those of the record log do.

| not built | why |
| --- | --- |
| An immutable file per commit | At 350 inputs per second a commit has about four, so most of the creations and directory syncs would stay. |
| A file per job | Deletion is one call, but 30 open jobs divide each commit into up to 30 syncs. |

## The event loop

With 249 manifests of 10 jobs of 4,000 rows, the loop took 2.5 ms per submission.

| part | share | change |
| --- | --- | --- |
| the sender's scan of all transfers | 20% | that of the uploads |
| TLS, sockets and the emulation | about 35% | none |
| the signature on a proposal | 6.7% | The task that verifies a relayed request now verifies it too. Only the gateway, or a party with a direct connection, does so on the loop. |
| the scan of all pending requests for each loaded input | below 3% with 2,000 in progress, and growing with them | an index by blob |
| the rest of a commit, with the signature of its receipt | 6% | none at first: a task per signature would cost half of what it saves |

A relayed proposal still has two signatures. The bank's signature on the value does not cover the relay's nonce, so with it alone a relay could obtain authentic answers to an earlier proposal.

## With coded inputs

On separate machines, 1,500 banks left the event loop 60% busy and the link half empty. **That figure counts only the handlers.** The sockets and TLS ran on the same thread, and a profile at 500 banks
showed them to cost nearly as much again, so the thread was saturated. The guess that signatures dominated was wrong again.

| part of that thread | share, with 400 to 500 banks | change |
| --- | --- | --- |
| sockets, TLS, decoding and the emulation | 30 to 48% | two threads of their own above 100 banks |
| registers | 13% | none |
| transfers | 8% | none |
| waking the pools | 4% | a new header is read once instead of twice |
| the receipt's signature | 3% | one task signs all that are waiting |
| the search for missing shares, over all inputs of open jobs | 3% | it starts from the missing blobs |
| the scan of all readers for each loaded blob | 2% | an index |
| the scan of all relayed requests in every tick | 2% | one scan in 0.6 s |
| all requests of a job were served when one awaited input arrived | below 1%, and growing with the banks | only its slot is |
| the signature of the terms | none in these jobs | verified by the task that verifies the proposal |

`quorate-bench hourly --jobs 10 --manifest --coded-inputs` with 540 banks less the same with 40, alternately on 32 saturated threads. Medians of three runs, in ms per party and further input:

| | event loop's thread | I/O threads | compute pool | whole process | wait at 540 banks, s |
| --- | --- | --- | --- | --- | --- |
| before | 1.69 | | 2.3 | 4.2 | 21.3 (20.0 to 24.9) |
| after | **0.88** | about 1.2 | 2.5 | 4.9 | 22.8 (21.8 to 22.8) |

The shares above are each change's own gain; the changes were timed only together. The further threads cost wake-ups, so one host that all parties saturate gains nothing, and can set `io_thread_count = 1`.
**The target of 3 ms is missed.** In the compute pool's profile, the upload's verification takes 0.75 ms, its second verification and the sum 0.6, and the other signatures 0.3.
[Adding an input at its receipt](coded-inputs.md#what-remains) is the next step.

On separate machines, once each, at `7b2d0269`, which also has further work on the uploads:

| 30 jobs | wait, s | before | target | % busy: event loop, cores; Mbit/s in | handlers per input, ms |
| --- | --- | --- | --- | --- | --- |
| 250 banks | **16.9** | 21.7 | 20 | 69, unknown; 609 | 1.3 |
| 1,500 banks, a manifest each | **144.6** | 139 | 90 | 84 (98 at most), 29; 431 | 1.9 |

**At 1,500 banks nothing was gained.** Half, 90% and all of the banks had saved after 93, 114 and 142 s. The handlers alone now saturate the loop, and their cost per input grows with the banks,
so a scan remains that 500 banks did not show. The candidates are the ticks over all open registers and transfers, and `rank_input_blobs`; profile at 1,500 banks first.
In the last 30 s one party's loop was at 100% and the median at 21%, because a gateway keeps the banks that have chosen it.

## Still open

- Inputs that a party fetches from its peers, and derived shares, get files of their own. `Content::store_upload_blob` would put them into segments too.
- One signature per batch of receipts would save about 0.05 ms at a party and 0.4 ms at a client, but changes the format of receipts.
