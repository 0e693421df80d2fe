# A unit was taken for a code or a negation

**Found by** a model testing the fix of [refused titles](ordinary-titles-and-times-refused.md). No release has the bug.

**How it showed.** Amounts under `Investment grade (MM)`, `Monthly MtM (MM)`, `whether drawn or not in EUR thousands` and `Amounts are instead in thousands` counted as units of 1.

**Cause.** Any initials, and any capitals after a word such as `grade`, were a code. Any `not` or `instead` before a unit negated it.

**Fix.** Only `Money market (MM)` and `NACE section (K)` or `(M)` at the start of a text are codes. A negation must start its phrase or follow a word for the amounts, a currency or a unit, and `instead` needs `of`.

**Test.** `an_acronym_a_code_or_a_negation_is_no_unit`.

**Cost.** A title such as `Annex (M)` needs `--scale 1`.
