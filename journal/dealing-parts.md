# Extraction from nearly all dealers

## Problem

All n parties dealt a (t+1)th of a segment, and a claim used 2t+1 of these dealings. Corrections were 170 of the 266 MB of a job at 100 parties.
A count by message type at 31 parties gave 112 MB of corrections, 30 MB of openings, 6.4 MB of inputs, 4.9 MB of bundles and lists, and 1.1 MB of everything else.

## Options

| option | outcome |
| --- | --- |
| fewer parties deal | [Reverted](overload.md#fewer-dealers-built-and-reverted). It saves at most a third. |
| the number of dealers in the segment's ID | Not built. Parties with different views would deal different segments, and one failure too many would discard them all. |
| **[parts](../docs/design/dealing.md#parts) of one dealing** | Nothing that was dealt is lost, parties need not agree before the claim, and the claim keeps its format. |

Each part has its own streams, and is extracted with the claim's one set of d dealers. At least d-t of them are honest, and any d-t columns of the
matrix are invertible. The register still admits one claim per segment. This argument is model-labelled, by the model that wrote the code.

A claim now depends on 93 of 100 dealers instead of 67. One failed dealer is therefore more likely to keep a restarted party from refilling it.

## Measurements

A quiet EPYC machine with 32 threads. `hundred --variants healthy` ran alternately, three times each. The later version also
[filters first](../docs/design/filter-first.md) and has another memory budget, so its times are not due to the parts alone. By count, the parts alone
save 42% of the dealt bytes at 31 parties, and 43% at 100.

| | `e289a75` | with parts |
| --- | --- | --- |
| `hundred`: dealt, MB | 171, 169, 169 | 92, 93, 93 |
| received before due plus sent after it, MB | 268, 266, 268 | 192, 193, 191 |
| job time, s | 11.7, 11.3, 11.7 | 8.6, 9.0, 8.3 |
| CPU per party before and after due, s | 8.2, 6.6, 6.8 | 6.0, 6.3, 5.9 |
| `hourly --parties 31`: longest wait, s | 83, timed earlier | 55.9, 61.3 |
| its CPU floor, s | 69 | 47.2, 47.7 |
| CPU per party and job during the wait, s | | 1.46, 1.50 |
| received per job, MB | 162 | 105, 104 |

## Under load

The first version dealt further parts whenever too few peers were responsive at one tick. On a machine with a load average of 100, peers
flapped, and it dealt all three parts of nearly every segment. At 180, 2,628 of 2,678 extensions had that cause, and 50 the timer for slow dealers. An absence must
now last as long as the collection of 2t+1 dealings took. That change was not measured alone.

## Where the CPU time goes

At 31 parties the kernel's zeroing of new pages took 44% of the samples with 6 jobs before, and 21% with 12 jobs afterwards. It follows the peak memory, not the number of
jobs, so the two are not comparable. Copies and `memset` took 7%, the matrix kernel 4%, and extraction, keystreams and TLS 1 to 1.5% each. No allocator setting or kernel was changed.
