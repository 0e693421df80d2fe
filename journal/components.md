# Cutting a party into components

## Problem

A model-labelled review of release 0.1.0 found that the engine and the directory were two large objects cut into short
files. The engine's `Job` had 148 methods in 20 files, and no unit test. `Directory` had 22 fields and methods in 16 files.
The randomness mode was tested on 111 lines in 37 files. The rule that only a decided plan reveals anything was one
mutable boolean. The client and the transport depended on the whole state machine.

## The cut

[Architecture](../docs/design/architecture.md#inside-a-party) describes the result.

| change | commits |
| --- | --- |
| `quorate-types` and `quorate-api` hold all that the client and the transport need | 6d19456 |
| one module for retries, one for the failure detector, and a test against import cycles | 758c014, 0be75be |
| the directory only derives job phases; inputs, runs and the service are separate | e6ac143, b4d23a4 |
| `Job` connects components with private state; a reveal needs a `DecidedPlan` | 8c92a48, 8931d4d |
| `quorate-protocol` has the lint `unreachable_pub` | fe1ff53 |
| `PlanDigest`, `JobDigest` and `Attempt` are types, with unchanged encodings | 76219ae, 657a6df |
| the party chooses the mode, and the components get it as traits | 00681d9, 7522643, 063db79, 3769d11 |
| `SegmentPool` connects `Claims`, `Window`, `DealerSelector` and `CorrectionExchange`; `Engine` has `OpenJobs` and `StoredJobs` | e7dd77c |
| `Client` has the public operations, by role; their steps are functions | 80e8d93 |

The engine's `Job` now has methods in 3 files, `Engine` in 3, `SegmentPool` in 1, and `Directory` and `Client` in 4.
The components of a pool share a `PoolState` with public fields, as those of a job share `JobState`.

## Line counts

The goal was less non-test code than before, and it was missed. The first cut added about 1,300 lines. The later steps
added 707, counted over `src/` with comments and blank lines, and without test modules and fixtures:

| step | lines |
| --- | --- |
| mode traits and typed invariant errors (00681d9, 7522643, 063db79) | +375 |
| `pub(crate)`, which makes rustfmt wrap more signatures (fe1ff53) | +294 |
| the components of the pool and the engine (e7dd77c) | +198 |
| newtypes (76219ae, 657a6df) | +96 |
| `ShareSource` and named constants for the last tests of the mode (3769d11) | +75 |
| `Client`, its `Job`, `Simulation` and `LocalCluster` in at most 4 files (80e8d93) | +72 |
| no aliases such as `crate::ids` (33708dd) | +31 |
| `ChainEnds` and `ListChanges` (b4d23a4) | +17 |
| one `get_responsive_parties`, and a derived `Deref` (7811e49) | -11 |
| one decoder that locates wrong shares (a64eb87) | -73 |
| `derive_more` and `parking_lot` (6045164) | -167 |
| one function for text tables, and no unused client calls (19b3afb) | -200 |

By the same count, `quorate-protocol` has 32,293 lines at 7811e49, and all crates have 99,309. Release 0.1.0 had 20,944 and
65,734. The cut accounts for about 2,000 of the difference.

## Digests

`quorate-sim digest` hashes every action of every party. It was compared before and after a step, on 6 seeds of each of
the 4 seed ranges. All 24 digests were equal for fe1ff53 to 76219ae, for 00681d9, for a64eb87 to 6045164,
for b4d23a4 to 7522643, and for 063db79. On 25 seeds of each range, all 100 digests of 5275be8, 33708dd and 7811e49 were equal.

## What did not work

- Narrowing the visibility of about 960 functions revealed no dead function in `quorate-protocol`. The same experiment
  on the workspace found about 15, most of which tests use.
- A clone detector listed 109 pairs. Most share only their shape, not their logic.
- Constructors for `Delivery::Bulk` and `Action::CancelSends` cost as many lines as they saved, and were dropped.
- Removing the aliases in the crate root was expected to save lines. The imports became longer and gained a group.
- A search for one-line pass-through methods outside `register` found 28, of about 100 lines. They keep fields private, and stayed.
- Wrapped signatures take about 2,100 lines of `quorate-protocol`, but no pair of parameters dominates. Joining the most
  frequent one, `Context` and `Content`, would save an estimated 110 lines before the cost of the new type. It was not tried.

## What remains

- `Registers` has methods in 7 files, and `Planner` and `ReportParameters` of `quorate-circuit` in 6 each.
- `runs::Randomness` is an enum that the party chooses, and four of its methods match on it. The client and the circuits
  read `SharingParameters::is_dealt` themselves.
- Layer and stage numbers are `u32`, as is the attempt in a preparation's claim. A blob's digest is a plain `Digest`.
