# A series carries positional inputs after the other banks have reordered theirs

**Suspected by** a model reading the journal of programs over a list. It is not a fault that the product can detect.

**The suspicion.** The banks agree on another order of a program's positional input while one of them is late. The series adds its carried values to other elements.

**Why nothing shows it.** Such an input has no IDs. Its file has the columns `input`, `index` and `value`, the program has only a shape, and no amendment can change either. A reordered file equals a valid file
with other values byte for byte, and the parties see only shares. The same mistake gives the same wrong result without any carry, if one timely bank keeps the old order.

**What covers it.** An order that can change is a list, and [inputs by ID](../../docs/list-programs.md) follow it. Python refuses a labelled index for a positional input. Each result names its stale banks,
and `--max-input-age 0s` carries nothing.

**Rejected.** Never carrying positional inputs would stop every such series at its first late bank, including those of scalars, which have no order.
