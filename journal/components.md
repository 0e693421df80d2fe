# Cutting a party into components

## Problem

A model-labelled review of release 0.1.0 found that the engine and the directory were two large objects cut into short
files. The engine's `Job` had 148 methods in 20 files, and no unit test. `Directory` had 22 fields and methods in 16 files.
The randomness mode was tested on 111 lines in 37 files. The rule that only a decided plan reveals anything was one
mutable boolean. The client and the transport depended on the whole state machine.

## The cut

[Architecture](../docs/architecture.md#inside-a-party) describes the result.

| change | commits |
| --- | --- |
| `quorate-types` and `quorate-api` hold all that the client and the transport need | 6d19456 |
| one module for retries, one for the failure detector, and a test against import cycles | 758c014, 0be75be |
| the directory only derives job phases; inputs, runs and the service are separate | e6ac143, b4d23a4 |
| `Job` connects components with private state; a reveal needs a `DecidedPlan` | 8c92a48, 8931d4d |
| `quorate-protocol` has the lint `unreachable_pub` | fe1ff53 |
| `PlanDigest`, `JobDigest` and `Attempt` are types, with unchanged encodings | 76219ae, 657a6df |
| the party chooses the mode, and the components get it as traits | 00681d9, 7522643, 063db79 |

The engine's `Job` now has methods in 3 files, and `Directory` in 4.

## Line counts

The goal was less non-test code than before, and it was missed. The first cut added about 1,300 lines. The later steps
added 342, counted over `src/` with comments and blank lines, and without test modules and fixtures:

| step | lines |
| --- | --- |
| mode traits and typed invariant errors (00681d9, 7522643, 063db79) | +375 |
| `pub(crate)`, which makes rustfmt wrap more signatures (fe1ff53) | +294 |
| newtypes (76219ae, 657a6df) | +96 |
| `ChainEnds` and `ListChanges` (b4d23a4) | +17 |
| one decoder that locates wrong shares (a64eb87) | -73 |
| `derive_more` and `parking_lot` (6045164) | -167 |
| one function for text tables, and no unused client calls (19b3afb) | -200 |

## Digests

`quorate-sim digest` hashes every action of every party. It was compared before and after a step, on 6 seeds of each of
the 4 seed ranges. All 24 digests were equal for fe1ff53 to 76219ae, for 00681d9, for a64eb87 to 6045164,
for b4d23a4 to 7522643, and for 063db79.

## What did not work

- Narrowing the visibility of about 960 functions revealed no dead function in `quorate-protocol`. The same experiment
  on the workspace found about 15, most of which tests use.
- A clone detector listed 109 pairs. Most share only their shape, not their logic.
- Constructors for `Delivery::Bulk` and `Action::CancelSends` cost as many lines as they saved, and were dropped.

## What remains

- `evaluation` still tests the mode 5 times. So do the size estimate of a preparation and the upload strategy, once each.
  The engine reads `ModeProperties::has_private_masks` 4 times.
- Several types have methods in more than 4 files: `Client` (16), `Registers` (7), `SegmentPool`, `Planner`,
  `ReportParameters`, `Simulation` and the client's `Job` (6 each), `Engine` and `LocalCluster` (5 each).
- Layer and stage numbers are `u32`, as is the attempt in a preparation's claim. A blob's digest is a plain `Digest`.
- `Archiver`, `ChainEnds`, and the claims and corrections of `SegmentPool` have no unit tests of their own.
