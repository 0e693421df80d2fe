# Read errors, and repair in chunks

## Problem

Three faults were reproduced on release 0.1.0.

- A read returned data or nothing. After 100 s without file descriptors, the scrub had deleted every input at every party.
- A timeout discarded a whole blob or share. At 16 parties and 20 Mbit/s, a wiped party received 981 MB and stored 0.4 MB.
- `missing blobs` counted headers but no shares, so a rolling wipe that obeyed `--safe-to-stop` destroyed inputs. Their
  jobs stayed `running`.

## Decisions

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| Who repeats a failed read? | The party, for all modules. The owner also sees the failure. | A loop in the storage thread: the simulator would not run it, and a bad sector would never be repaired. |
| When is a file corrupted? | When two reads return the same invalid bytes. | One read: faulty memory then deletes intact files. |
| What limits requests? | One window per source, sized by its measured rate, and at most two sources with a minimal window. | One window for all: a single silent peer looks like a slow link of the party's own, and collapses it. |
| When is a helper of a share replaced? | When it takes twice the time that the other helpers' pieces predict, plus 1 s. | A fixed timeout: new helpers void all pieces of the chunk, which is the released livelock at a smaller size. |
| How are chunks verified? | By the digest of the whole. After a mismatch, each copy comes from one peer. | BLAKE3 subtree proofs: they do not apply to shares, and mismatches are rare. |
| What does a lost input do? | The parties abandon the job, and the outcome register decides its failure. | A `paused` state: the job would keep its memory and never expire. |
| Who writes the log? | A thread with a bounded queue, which also takes the final error message. | `tracing-appender`: the final error message would still block on standard error. |

## Measurements

A wiped party of 16, on 20 Mbit/s, lacks 3.9 MB of one open job. Each row is one run of the dev profile on a busy machine.

| traffic class of the pieces | stored after 30 s | after 60 s |
| --- | --- | --- |
| repair | 0.4 MB | 2.0 MB |
| catch-up, at the lowest priority (chosen) | 2.0 MB | 3.9 MB |

The party received 176 MB in all, of which the pieces account for about 21 MB. The rest is presumably the job's dealt
randomness, which travels as live traffic.

## Limits

- The failure of a job with a lost program is local to each party, like that of an invalid program. A backup that
  brings the program back lets the job run after a restart.
- Recovery of a snapshot's masks in the engine still requests each mask whole.
