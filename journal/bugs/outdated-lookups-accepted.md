# Outdated lookups, conditions and IDs were accepted

**Found by** a model's review of the readers. It was a known issue.

**How it showed.** A program edits a cell and keeps the saved values of the formulas. An amount that read another sheet, a lookup or a condition was submitted with its old value, and so was any ID.

**Cause.** Only plain arithmetic within the row was compared with its operands.

**Fix.** The evaluator also computes references to other rows and sheets, conditions, text, exact lookups and `SUMIF`, for every used column and for the formulas that those read. It reads only saved values,
so it needs no order of calculation. An [earlier evaluator](../workbook-reader.md#the-evaluator) was removed for refusing correct files and confirming placeholders. This one differs in three ways:

- It only refuses. No result confirms or replaces a value.
- It does not model how a spreadsheet matches keys. Cells are indexed by a coarse key that ignores case, padding, punctuation, leading zeros and type. A candidate that is not identical makes the result unknown.
  So do a pattern, a blank or erroneous cell, a near tie, and a criterion that may be converted to a date.
- Its work is bounded: 128 MiB of loaded cells, an index per searched column, and 2^24 steps plus 1,024 per checked cell. Beyond that the result is unknown.

**Rejected.** `ironcalc_base` and `formualizer-eval`, without a trial. A calculation engine answers with one value, and cannot say that Excel and LibreOffice may differ, which is the decision here. It would also hold a second copy of the workbook.

**What stays undetected.**

- Operands in another workbook or a database. The file does not have their current values.
- An edited operand of `TODAY`, `RAND`, a macro or an iterative calculation. Their results cannot be reproduced.
- Results that depend on the program or its locale, as listed above. A refusal would stop a correct file.
- The other functions, such as `NPV`, and sheets beyond the bounds. The file does reveal these, so they remain a known issue.

**Tests.** `exports/outdated_values.rs`, and the tables with `operands` in `test_misreads.py`. `an_outdated_value_of_any_function_is_refused` is the expected failure.

LibreOffice 7.4 calculated 90 generated workbooks with 27,000 random formulas over keys with other cases, padding, patterns, dates and blanks. None was refused. With one operand edited, 77 were; not every workbook used that cell.

**Cost.** A sheet that a formula reads is parsed once more per pass over the file. A workbook without such formulas loads nothing.
