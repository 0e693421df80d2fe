# One inventory of what a party needs

## Problem

About 30 of the 258 bugs of release 0.5.0 concerned keeping or erasing data, and each fix had added another answer to an existing question.

- **What must this party keep?** References changed at 33 sites in jobs, the archive, lists, dealt headers and reshared files. Private blobs had a flag with two owners. A separate function listed the public blobs for the handover.
- **Does it know that yet?** `has_unknown_needs`, `has_unknown_references`, `is_loading` and the condition for orphans each combined other facts.
- **What does it lack?** `missing blobs`, the age for `--safe-to-stop`, the handover and the erasure each summed another subset of nine counters, and each store computed a count and an oldest time separately.

A new kind of data had to be added to all of those. The review that proposed the inventory was model-labelled.

## Design

| question | one answer | in |
| --- | --- | --- |
| what does a value of the log need? | a `Need` has a digest and a `BlobKind` | `directory/needs.rs` |
| what does a blob need? | a manifest names chunks and a header shares, which are needed as long as it is | `content/needs.rs` |
| in which state is a blob? | every change of an entry passes one function, which derives all indexes | `content/entries.rs` |
| does the party know its needs? | three levels of `Knowledge` | `directory/unknown_needs.rs` |
| is it current? | five named states | `directory/log_position.rs` |
| is an item lost? | `LossProof`, with threshold 0 for a blob | `content/loss_proof.rs` |
| what is missing or lost? | `Inventory::iter_items`; four rules filter that list | `inventory.rs` |

A new kind of blob is one `Need` in `directory/needs.rs`. An item in a store of its own is one line in `iter_items`. A share counts as missing until its store proves the loss, so a forgotten method errs on the safe side.

The sweep asserts that a blob has no need. The deletions of results and snapshots check their preconditions too. Those only log an error and keep the data in a release build, since a panic at every party would be the greater harm.

## Options

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| Does the inventory store the states of results? | No, it reads them from their stores at each query. | A copy that the stores update. Whether peers may have a result changes with every heartbeat, so a copy would be stale just when `--safe-to-stop` asks. |
| Are a job's needs recomputed from its slots? | No, they accumulate until the plan is decided. | Recomputing. A probable value can change twice within one event, and its release would drop a load that the engine's tentative plan waits for. |
| Who stores the needs of an archived job? | Nobody: its entry lists them again. | A table by owner, at an estimated 170 B per job, or 45 MB for a year of 30 hourly series. |
| Can a blob name one list of blobs? | One per kind. | One list. A creator can name an input's header as a program, and one in 509 has the size of a manifest. It would then name no shares, and the sweep would delete them. |
| How is a kept store's successor verified? | The store thread reads every file. | Marking all files as unchecked, as after a restore. The party would meanwhile serve no result, and hold up `--safe-to-stop`. |

## What it changed

- [The record](bugs/record-written-once.md) and [the erasure](bugs/erasure-trusts-file-names.md) were fixed.
- A blob that is being written, or was held and has been corrupted, has the age of its need. It used to make the party's age unknown.
- While a needed header is absent and not lost, only inputs are deleted. Before, that blocked everything until the first sweep, and nothing afterwards.
- A manifest is hashed before its chunks are believed.

**Wrong guesses.** The leftover of a deleted job looked like a race between an upload's pin and the decoding of its header. It was the record.

**The code did not get shorter.** The aim was a quarter of about 7,000 lines. The three commits of the inventory add 2,175 lines and delete 1,972, without tests. References and counts were a small part of that code.
Most of it moves bytes, and the review's estimate of 3,500 lines assumed that one scheduler replaces five fetchers.
Moving the chunk requests of input repair and of result recovery into one generic type was tried, and dropped before its tests: it added 328 lines and deleted 231.
So sharing parts of those fetchers gains nothing while their messages and their searches for holders differ.

Coded inputs were the first new kind of data. They changed one condition in `directory/needs.rs`, and nothing in the inventory or the content store.

## Checks

The simulator ran 1,520 seeds, half of them dealt, and 920 with changes of the parties. None lost data. Three failed as they do under 0.5.0: two end late with a small memory budget,
and in 140625004 a status that spans a restart of all parties shows a report's committed layer as 0. A seed with changes takes 3 to 6 CPU s on a busy machine, so the planned 5,000 per mode remain to be run.

## The directory

`Directory` had 206 methods in 27 files, and has 135 in 18. `OpenJobs`, `Programs`, `PassedDeadlines`, `ClosingWindow` and `LocalEndTimes` own their state.
`CarriedInputs`, `SavedPolicies`, `EndTimes`, `Cancellations`, `MissedOccurrences`, `SeriesProposer`, `ProgramLoader` and `ValueVerifier` borrow it for one job each. That took 390 further lines.
Five of those borrow the whole directory, so they limit what callers see and not what they themselves can touch.

Each tick made five passes over the open jobs. It now reads three indexes, which `check_invariants` compares with the jobs. That was not timed. The search for lost inputs examines no job while nothing is missing.

## Remaining steps

1. **One scheduler.** Blobs, input shares, result shares, the handover's blobs and old snapshots still have a fetcher each. Only replacing those shortens the code. The inventory's list of missing items is its input.
2. **Scans.** The archiver and the expiry examine up to 8,192 ended jobs per second. `limit_programs` scans all jobs on each tick while programs exceed their budget, and the queue of inherited inputs twice a second while one has not moved.
3. **Pins.** An upload is pinned until its job's deadline by time alone. A party that misses both the commit and the slots of a job thus keeps its share after the job's deletion. Making the upload a need of its job would end that.
4. **`Registers`** is not split.

`list_readable_inputs` remains a question of its own: a job keeps its inputs until it is archived, but only those that a job can still read move to the next epoch.
