# Added banks outgrow the holder rule of a series

**Found by** a model testing changes of the members.

**How it showed.** A series with `--min-holders` started with 4 banks, and its rule counted 16. After a 17th had joined, every occurrence failed once its inputs were saved.

**Cause.** The width of the count is part of the signed program, and a bank encodes its input for it: `amount + is_nonzero * 2^s`. The totals of a set can widen because no input depends on their width.

**Fix.** A plan with more inputs than the rule counts adds them up in batches that it does count, converts each batch to bits, and adds the totals and the counts separately.
That design was first set aside, because every algorithm assumes one conversion per row. But the stages for the inputs of release 0.1.0 already precede an unchanged report and hand it
one derived input, and the batches now use them. No encoding, client or stored value changes, and only plans that used to fail get other stages, so the compiler version stays.
An amendment or a restatement may keep a rule that the roster has outgrown.

| rejected | objection |
| --- | --- |
| Convert a saved input to a wider count. | That separates `is_nonzero` from the amount, which is not linear. It needs a conversion to bits per bank and row. |
| Use the slack of the present encoding. | It holds 2^b + M - 1 holders, and the totals of 18 banks for b = 4. That only moves the limit. |
| Give every series the widest count. | Amounts must then be below 10^8 instead of 10^13. |
| Derive the rule from the occurrence's slots. | The first such occurrence would fail if any bank is late, and the amount limit would drop without any amendment. Clients would have to build an input again under other masks, and plans of release 0.4.0 would need a stored marker. |
| Separate the count in the prime field. | By count about 145 opened elements per row and batch, which is 25 times the bytes of the main job. |

**Tests.** `scenarios/members/holder_rule.rs`, and `report/holder_batches.rs` of the circuits.

**Cost.** Such a plan is prepared only once it is due, has three more stages, and stores no checkpoint. Those stages cover all rows at once, so a list that needs chunks can exceed the memory budget.
A qualifying total beyond what the rule's own banks can reach, such as 1.6 × 10^14, is reported as an overflow. An amendment with `--min-holders` removes all of these costs.
