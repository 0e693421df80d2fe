# Programs over a counterparty list

## Problem

A program's inputs were positional. When the banks changed their list while one was late, a series added that bank's carried amounts to the wrong counterparties.
Reports already map carried inputs by ID. The obstacle was approval: a carried input is valid for one program digest, and a program held the length of the list in its shapes and the sectors in its constants.

## Options

None but the chosen one was built, so there are no measurements of the others.

| option | why not |
| --- | --- |
| Attach a list to a program of fixed length. | An amendment cannot add a counterparty, and a constant of sectors stays in the old order: the same fault elsewhere. |
| Pad every list to a fixed capacity. | Padding rows enter quantiles, minima and a top-k of negative totals, and every job costs as much as the longest list. |
| Let an amendment replace the program, and carry inputs whose declarations match. | A silent bank's input would reach a program that it never saw. |
| **A program that is generic in the list, and bound to each one.** | Chosen. |

## Design

The builder types the program for its longest list, and a second pass labels each axis as fixed, over the list, or over the groups of a column. The labels refuse every operation that depends on a position,
say which lengths of a reshape to replace, and give outputs their IDs. Binding turns each list operation into an ordinary one, so the planner and the reference evaluator gained only `SumByIndex`.

The job's program ends with the cells that it reads. The approved digest omits that operation. The specification repeats the digest, because a party checks the terms of an input before it has the program,
and each party compares the two when it decodes the program.

The list's columns are read as unnamed reports of a set, each input column by the exposure reader, and carried inputs by the report's `ListChange` and `RowMap`.

A scalar such as capital is a column of the file. An option would have put a secret into shell histories and URLs.

Expanding sector totals before a division would invert 40,000 secret divisors instead of 11, so the planner inverts the operand of a `take` that repeats elements.
