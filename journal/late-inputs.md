# Late inputs

## Problem

An hourly series with a deadline of 20 minutes refused every input for the other 40. A bank whose export is ready at minute 25 could never submit.
Its last input was carried until the maximum age, and then every report failed, although the bank had offered a file each hour.

## Options

They were compared on paper, and only the last was built.

| option | new agreement | why not |
| --- | --- | --- |
| The client waits for the next opening. | none | The command takes up to a period, and nothing is durable meanwhile. Old amounts would count as fresh. |
| An ordinary input to the next occurrence, before it opens. | none | It counts as fresh, and toward t+2. The occurrence would close before the bank's timely file, which would need `--replace`. |
| Further registers in the closed slot, which the carry reads. | a race between that chain and the successor's end of the slot | The successor must first end the earlier chain, which adds hops at every deadline. Archiving, repair and the handover would each have to learn of inputs outside a plan. |
| A register per bank and series with its newest input. | the same race, and a register that no job's deletion removes | It needs its own retention rule. |
| An ordinary input to the next occurrence, whose record names the missed one. | none | Chosen. |

## Why the last

The input is a `Fresh` value in the slot of an open job. The receipt vote, the proof that exit status 0 means a decision, repair, `--safe-to-stop`, retention and
the handover therefore apply unchanged. The record's `missed_occurrence` changes only what is derived from decided values: the bank is stale, the age counts
from the missed occurrence, and a cancellation keeps the input.

One rule of the closing changes. The end of a slot after a late input has the support of an absence, as the end at position 0 has. Without that, the other
banks' inputs would close the job before the timely file arrives. The agreement models have one bank, and do not cover this rule, which has a unit test. It decides when a party
proposes an end, and not which values a register can decide.

## Cost

The next occurrence's definition becomes final with the late input, up to a period earlier than otherwise. An amendment after it applies one occurrence later.
Binding the input to the missed occurrence's definition would avoid that, but a slot would then have to survive the replacement of its job.

## What a first version got wrong

- With `--replace`, amounts that equal those of the closed slot were reported as saved, while a late replacement in the next slot still held other amounts.
  Such a command now continues to the first open slot.
- `audit verify` called a replaced late input a contradiction, because the certificate names its bank as stale.
- A timely input replaced the late one, and a cancellation then discarded both, so the next occurrence carried an older input. A replaced late input is now
  repaired and handed over until the occurrence has a plan, and a cancellation restores it.
- A discarded input still counted as the bank's newest. It refused a late file, and a repetition of its own file exited 0 although no report would use it.
