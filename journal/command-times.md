# The time of each command

The benchmarks time jobs of 40,000 counterparties through the client library. Nothing timed what a user waits for at
other sizes, so `scripts/measure.py commands` times every operation through the command line, HTTP and Python, with
10, 70,000 and 1,000,000 rows on 20-150 ms links. The IDs have 20 characters, and the amounts are in another order
than the list. All times here are from a 32-core machine with a load average of 25 to 90, so CPU-bound ones are noisy.

## Small inputs are at the floor

The risk desk's round trip to a quorum was 0.23 s. `job status` took exactly that through HTTP and Python, and three
times that as a command: TCP, TLS and the request. `job create`, `job cancel` and `input submit` add their
agreement. A waiting recipient's request stays pending at the parties, so a result arrives one hop after they finish.

TLS early data would save one of a command's three round trips. It was not built: it needs session tickets on the
client's disk, and early requests can be replayed. `quorate serve` and the Python client already keep their connections.

## Large lists were the gap

With 1,000,000 rows the list has 47 MB, which is 0.4 s at 1 Gbit/s. A profile of `input submit` showed cache misses
in three hash table loops, and the page faults of two strings per row.

| change | measured on | before | after |
| --- | --- | --- | --- |
| The list is one string with offsets, and sorted hashes rule out duplicates. The encoding is unchanged. | `job show`, 3 alternating runs | 0.72 to 1.06 s | 0.38 to 0.51 s |
| The same, and the file is parsed during the download. | `input check ID`, 3 alternating runs | 3.29 to 3.38 s | 1.97 to 2.32 s |
| The lookups of 256 IDs proceed in steps, so that their cache misses overlap. | `input check --counterparties`, 5 alternating runs | 2.61 to 3.08 s | 1.85 to 2.27 s |
| | the same with 40,000 rows | 81 to 89 ms | 65 to 72 ms |
| The result's shares are collected during the download. | HTTP result with 10 rows | 0.32 s | 0.27 s |
| A client keeps its last list. | HTTP result; one run before, the median of 3 after | 0.80 s | 0.34 s |

Together they took a result fetch at 1,000,000 rows from 1.70 to 0.80 s as a command, and from 1.91 to 0.34 s
through HTTP (one run before, the median of 3 after).

## The CPU time of a submission

`input submit` of 40,000 rows had grown from 0.14 to 0.20 CPU s, which is its limit. It took 13,600 page faults, at
about 5 microseconds each in a virtual machine. Since [the two heaps](allocator.md), a command's buffers come from glibc
with its default settings, which return a freed buffer to the kernel, and the allocator copied every buffer that grew.
The client also encoded its upload of 3 MB again for each party that connected, into a growing buffer.

| change, each on top of the last; loaded Zen 5 machine | page faults | `input check --counterparties` of 1,000,000 rows, s |
| --- | --- | --- |
| before | 13,600 | 1.90, 1.95, 1.77 |
| frames share their blobs, buffers grow in place, and masks are expanded 64 KiB at a time | 5,100 | 1.62, 1.73, 1.77 |
| the file's IDs share one string, the file is not copied, and lines are counted with `memchr` | 4,600 | 1.46, 1.18, 1.51 |
| rows are netted 256 at a time, so that their cache misses overlap | | 1.15, 0.90, 0.81 |

Together, on a quiet Zen 3 machine, alternating with 52b308a. The CPU times are medians of 5 submissions.

| | before | after |
| --- | --- | --- |
| `input submit` of 40,000 rows, CPU s | 0.173, 0.177, 0.163 | 0.135, 0.123, 0.125 |
| `input check ID` of 1,000,000 rows, s | 1.09, 0.93, 0.97 | 0.75, 0.63, 0.95 |
| `input submit` of 1,000,000 rows, s | 5.46, 5.14, 4.98 | 4.90, 4.64, 4.82 |

**The aim of 0.1 s is missed.** The kernel has 40% of the remaining samples. Its largest part is the socket buffers of
the 11 copies of the upload.

The party's heap settings were tried for all commands. They leave 800 page faults, but a huge page that the host has
not backed is expensive: ten submissions took 0.11 to 0.22 s, against 0.14 to 0.19 s without them. Huge pages only
beyond the first 32 MiB gained less than the noise.

## What was not done

- **Fetching only the k rows of the result.** The request would tell the party which counterparties are in the top k.
  The recipient has to download the whole list.
- **Counts in the specification, so that `job show` needs no list.** A bank would then review the creator's claim
  instead of the list.
- **Uploading to a quorum first.** `input submit` of 1,000,000 rows took about 6 s, and 2.8 s of that is the
  floor for 35 MB to ten other parties. Six would answer after 1.7 s, but the other four would then fetch the bundle.

## Programs

A program that sums 1,000,000 values from each bank and releases all of them, one run each: `job create` 1.1 s,
`input submit` 1.7 s, `submit_arrays` 1.2 s, `job result` 1.3 to 1.7 s by format, `get_outputs` 1.4 s, HTTP 0.8 s, and
`program evaluate` of all 11 files 5.3 s. `program inspect` and `audit verify` took 0.01 s. With 10 values each
operation that asks the cluster took no longer than for a report. Nothing was changed.
