# The record store

## Problem

A register vote must be durable before it is sent, and a party must know when its disk lacks a vote
that it once acknowledged. So the store has to commit quickly, and after any corruption it has to
either load an exact earlier state or say that it cannot. It must never return a changed value and
never crash at every start. All records are loaded at start, so no index on disk is needed.

## Options

Each run made 300 single commits of one 200-byte record, followed by a synced write of the counter,
on ext4 on a virtual disk. The options alternated, three runs each. Other builds ran on the machine,
so the times are noisy. "With blobs" adds a process that writes and syncs 4 MiB files in a loop.
Bytes are `write_bytes` of `/proc/self/io`.

| option | p50 of each run, µs | with blobs, µs | bytes per commit |
| --- | --- | --- | --- |
| redb 5.0.1 | 823, 420, 489 | 511, 967, 574 | 32,740 |
| bare append and `fdatasync` (the floor) | 791, 326, 409 | 412, 603, 466 | 8,437 |
| hash-chained log, through its writer thread | 477, 440, 684 | 663, 566, 600 | 8,465 |
| the same, preallocated with zeros (an earlier series) | 349, 518, 384 | 560, 732, 979 | 34,400 to 34,800 |

Latency does not separate them: every option is below 1 ms, against a network hop of about 92 ms.

Corruption does. One bit was flipped in the first 128 bytes of a used page of a redb file with 300
records, 500 times, and the table was then read in a new process:

| redb | same records | other records, no error | error | panic |
| --- | --- | --- | --- | --- |
| open and read | 176 | 199 | 31 | 94 |
| with `check_integrity` first | 133 | 0 | 361 | 6 |

A first attempt ran the trials in one process under `catch_unwind`, and ended in a non-unwinding
panic that aborted it. So redb would need the integrity check and a separate process to run it in, or
a corrupted file would crash the party at every start. The log is tested by corrupting every byte and
by cutting a commit at every byte.

## Wrong guess

Preallocating the log with zeros was meant to keep `fdatasync` out of the file system's journal, and
so out of the way of blob writes. It gained nothing here: in its series the bare append took 463, 427
and 557 µs with blobs. The kernel also accounted four times the bytes. It was removed. It may still
help on a file system whose journal commits are slow.

## Choice

The hash-chained log. It loads a prefix or nothing, and comparing that prefix with the counter outside
`data/` covers lost, restored and corrupted disks with one rule.

- The counter is written after the log, not in parallel. In parallel, a crash could leave the counter
  ahead, and a power loss at all parties would look like damage at all of them.
- A plain commit count is not enough. A backup can hold an unacknowledged commit with the same number
  as a later acknowledged one, so a position includes the incarnation.
