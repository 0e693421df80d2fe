# Set-up and operation without a common administrator

## Agreeing on the roster

The roster is the only root of trust, and whoever assembles it could substitute keys.

| option | result |
| --- | --- |
| A certificate authority | One organization could impersonate all others. |
| Every member signs the roster. | A second round of file exchange, and the signatures are checked against keys from the same roster, so the fingerprints must still be compared. |
| Compare one fingerprint; each member checks its own entry. | Chosen. Members are sorted, so anyone can assemble the roster, and the configuration pins the fingerprint. |

The first check of the own entry compared only the signing key. An assembler could then have paired a
bank's signing key with its own sealing key: all fingerprints agree, TLS works, and that bank's shares
are sealed to the assembler. The check now covers both keys, and a test makes the substitution.

## When a party is safe to stop

The first rule counted the other parties that are ready and hold every input. Readiness includes peers
that are reached through a relay, so the party in question could be the only bridge between two halves of
that count. The rule now takes the largest set that direct two-way links connect without it.

## An abort at exit

An end-to-end test saw a command die of a signal after printing its error. In a loop, 21 of 400 quick
commands ended with SIGABRT. The core dump showed the main thread in `exit`, and a tokio worker starting a
TLS handshake in aws-lc's random generator, which aborted on a lock. Client commands now use a runtime
without worker threads, and the other commands join theirs before they return: 0 of 1,000.

## CPU time of `input submit`

The target is 0.2 s for 40,000 rows at 11 parties. The figures are user plus system time of six runs, with
IDs of 20 characters, on a machine that other work kept busy.

| build | load average on 32 cores | seconds |
| --- | --- | --- |
| before, test profile | 72 | 0.165 to 0.189 |
| after, test profile | 171 | 0.104 to 0.161 |
| after, `cargo install --git` | 171, alternating with the row above | 0.122 to 0.173 |

The changes were not timed one by one. Their shares of the first profile were: growing the table of IDs
2.8% (now reserved from the line count), SipHash 1.5% (now foldhash), the search for control characters
1.4% (now a loop without branches for ASCII), and thread switches 2.7% (now one thread). The largest item
is the masking: 165 AES streams over 3.1 MB, 11 to 27% of the samples.

A build outside the checkout does not read `.cargo/config.toml`, so aws-lc seeds from CPU jitter, about 18%
of its samples. It still meets the target, so the TLS provider stays.

## Fuzzing

Nine targets ran for 240 s each under libFuzzer with overflow checks, and none failed. The executions were:
`table` 35,465, `workbook` 191,929, `roster` 505,146, `audit` 1,094,664, `stream` 1,235,682, `message`
2,205,561, `request` 51,506, `response` 2,158,071 and `content` 2,687,620.

A second round of 420 s, after users' programs were added, found nothing either: `content` 213,264,
`program` 3,995,774, `request` 127,716, `table` 118,185, `workbook` 712,165 and `message` 6,084,866.

Decoding alone would say little about requests, since postcard is generated code and a panic in a handler
aborts the party. So `request` signs each mutated request again and hands it to four running parties. For
the same reason `workbook` mutates the XML and then builds the archive, whose checksums would otherwise
reject almost every mutation. Messages between parties are only decoded: a party that crafts them is
outside the threat model.

## The series under load

A first run of 100 periods of 5 s, in the test profile, showed the largest resident size rising from 341 to
377 MiB over its last 30 periods, which looked like a leak. A run of 4 parties without restarts, with huge
pages and the allocator's purge delay turned off, stayed between 89 and 122 MiB for 100 periods with no
trend. That run had periods of 2 s, and ended in period 102 at a load average near 200: the script wrote its
files late, three banks missed the deadline, and the occurrence failed as specified.

The run of a release build (`docs/operations.md`) drifted upward too, so 11 parties ran without restarts
over 8,000 counterparties. The table has the largest resident size in MiB.

| period | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default allocator | 275 | 292 | 297 | 294 | 331 | 318 | 325 | 322 | | | |
| no huge pages, no purge delay | 102 | 108 | 117 | 119 | 128 | 123 | 122 | 122 | 118 | 146 | 138 |

Both level off by period 50. The last two values coincide with a load average above 300, which also made
a bank of the first run miss its deadline in period 87. Four such runs over
40,000 counterparties ended after 19 to 24 periods, in pairs, when the overloaded machine made a bank miss
its 5 s deadline. A run of 300 periods on an idle machine, with the later allocator, then held 160 to 163 MiB
around period 90 and 169 to 172 MiB from period 240 to 300. That bounds a leak at about 50 KB per job.

Disk use doubles during a rolling restart, because a restarted party deletes nothing until it has been in
contact with a quorum for the shorter of a minute and the retention period. It falls back afterwards.
