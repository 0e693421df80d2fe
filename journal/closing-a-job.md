# Closing a job: slots, replacements and the hops before the first layer

## Problem

A submission that succeeds must be in the plan, a bank can replace its input until the job closes, and
the creator can cancel until it is due. All three race with the closing, and need agreement. Job time
starts at the last input, and a hop costs about 92 ms on the benchmark's links, so every hop of
agreement before the first layer is 2% of the 4 s target.

## Options for the slots

These were compared on paper.

| option | outcome |
| --- | --- |
| One register per bank | Write-once, so there is no replacement. |
| Parties acknowledge inputs until they seal the job; one register decides the merge of 2t+1 sealed sets | One register per job, but acknowledgements and seals are votes that a lost disk forgets. They would need a second recovery protocol beside the registers'. |
| A chain of registers per bank, ended by a closing value | Chosen. It has 2n+2 registers per job, and all safety comes from the register. |

The key epoch was first meant to be in the specification. A series outlives its epoch, so the epoch
moved into the register that decides between running and cancelling.

Carried inputs could be derived from the previous occurrence's plan, but then no occurrence can be
deleted without summarizing it in a tombstone that stays for good. Instead the deadline's default value
for a slot is the carried input itself, and a plan depends only on its own registers.

## Hiding the hops

[Receipts as votes](receipt-votes.md) have since replaced the commit that these figures count from.

Closing takes a second register decision after the last input's. Two changes hide it:

- **Close on probable inputs.** A party proposes the closing values when it has voted for an input of
  every bank, so that both decisions overlap.
- **Start the tentative plan.** The engine runs the expected plan at once. It opens only masked values
  until the plan is decided, and a plan that loses is dropped.

Measured on the in-memory network of `quorate/tests/scenarios`: 11 parties, 4,000
counterparties, 23 layers, equal latencies, and no compute or disk time. It is deterministic, so each
figure is one run. The unit is one hop.

| variant | last commit sent to result | deadline to result |
| --- | --- | --- |
| neither | 30 | 27 |
| close on probable inputs only | 28 | 27 |
| tentative plan only | 28 | 25 |
| both (the product) | 26 | 25 |

I expected the tentative plan alone to hide everything. It gains two hops by itself, because a party
starts it only when it closes the job. With both, the only hop before the first layer is the commit
itself. In the same setting, `create_job` takes 6 hops, `get_job` 4, and `submit_input` 8, of which the
commit is 4.

## Reading the slot

"Same amounts again is a success" needs a quorum read. With one party's answer, the sequence submit A,
replace with B, replace with A would succeed at a party that has not learned B, and leave B in the plan.
An empty slot is the exception: the first answer suffices, because the commit detects a lost race.

## A mistake in retention

The first version deleted a job when any one party found it expired, and the tombstone then spread to
all. One wrong clock or one short `retention` setting would have destroyed saved results. Now parties
announce their expired jobs, and deletion needs t+1 of them. A register per deletion was rejected,
because one misconfigured party's lone proposal would run ballots, each with an fsync, for days.
