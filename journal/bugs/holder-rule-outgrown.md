# Added banks outgrow the holder rule of a series

**Found by** a model testing changes of the members.

**How it shows.** A series with `--min-holders` starts with 4 banks, and its rule counts 16. After a 17th has joined, every occurrence fails once its inputs are saved.

**Cause.** The width of the count is part of the signed program, and a bank encodes its input for it: `amount + is_nonzero * 2^s`. The totals of a set can widen because no input depends on their width.

**Fix.** None yet. These designs were traced through the code, and none was built.

| design | obstacle |
| --- | --- |
| Convert a saved input to a wider count. | That separates `is_nonzero` from the amount, which is not linear. It needs a conversion to bits per bank and row. |
| Use the slack of the present encoding. | It holds 2^b + M - 1 holders, and the totals of 18 banks for b = 4. That only moves the limit. |
| Give every series the widest count. | Amounts must then be below 10^8 instead of 10^13. |
| Add up batches of at most 2^b banks, and add their converted totals and counts. | It is exact for carried inputs, and changes only jobs that fail today. But every algorithm and its preparation assume one conversion per row. |
| Derive the rule from the occurrence's slots. | See below. |

The last one is the smallest. The rule would be that for the most banks that any roster version up to the occurrence's had at once, so that removed banks do not count.
`check_use` already refuses an input of another rule by its bank's name, and would have to run for series without an amendment too. Four things remain:

1. A client builds its bundle before it knows the number of slots, and then learns it from one party. The parties would have to refuse an input of the wrong rule, and the client to build it again.
2. A bundle's masks derive from its seed, the job's digest and the amounts, and not from the rule. Two encodings under the same masks would show the parties which rows are nonzero. The rule must enter that derivation.
3. Release 0.4.0 runs a single report whenever the *included* banks fit, as before an added bank's first input. Its stored results and running jobs have the earlier rule, although their slots give the later one.
   So the rule cannot follow from the slots alone, and needs a stored marker.
4. A restatement has the slots of another roster version than its source, and its new input has no terms that would reveal a mismatch.

The first occurrence under the wider rule would still fail if any bank is late.

**Test.** `the_holder_rule_of_a_series_counts_the_banks_that_join_later` is an expected failure. It runs a series that grows to 16 banks, which works, and to 33.
