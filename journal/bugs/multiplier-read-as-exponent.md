# The multiplier 3 counted as 1,000

**Found by** a model testing the clients.

**How it showed.** In an assigned column with 1, 3 and 100, the 3 multiplied by 1,000. Among the exponents 0, 1 and 3, the 1 multiplied by 1.

**Cause.** Each cell was read by itself, as a factor or else as an exponent.

**Fix.** A column with both kinds is refused. One with only 0, 3, 6 and 9 stays a column of exponents, as SDMX's `UNIT_MULT` is, and the manual now says so. A model's second reading found that a `multiplier` with only 3 still counted as 1,000, so the headings `multiplier` and `factor` have no exponents.

**Tests.** `a_column_of_scales_has_either_factors_or_exponents`.

**Cost.** None.

**Follow-up.** A model that tried to break the fix found that only a whole heading counted as that of factors. Any heading with such a word now does, apart from SDMX's `Unit multiplier`.
