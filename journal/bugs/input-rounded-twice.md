# `--round` rounded an input by ID twice

**Found by** a model testing the exactness of programs.

**How it showed.** With no decimal places, 2.495 became 3.

**Cause.** The reader rounded each row to hundredths, and the program's conversion rounded their sum again.

**Fix.** The reader rounds each row once, to the decimal places of its input. The conversion no longer rounds.

**Rejected.** Rounding the net amount, as one page of the manual said. It needs sums of any precision, and reports and positional inputs round each row.

**Test.** `an_input_by_id_is_rounded_once`.

**Cost.** Several rows of one ID can give another result than before, and a control total is compared with the rounded rows.
