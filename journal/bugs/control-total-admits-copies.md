# A correct control total let copies and subtotals count twice

**Found by** models testing the connectors and the exactness of programs.

**How it showed.** A matched book that was exported twice passed with `--expect-total 0`. The subtotals of `swap` counted twice with a correct total of `loan`.

**Cause.** The presence of any control total switched off the checks of rows, in all columns.

**Fix.** A total confirms only what would have changed it: rows of its own column, copies only if it is not 0, and suspected subtotals only if they do not add up to 0.

**Rejected.** Letting one column confirm the rows in which it is not zero. It says nothing about a sum formula or a shifted cell of another column.

**Tests.** `a_control_total_confirms_only_rows_that_change_it`, `a_control_total_confirms_only_its_own_column`.

**Cost.** The search for subtotals also runs with a control total. Each refused column of a program needs a total of its own.
