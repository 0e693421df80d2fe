# `Amounts converted to cents (rounded)` counted as euros

**Found by** a model that tried to break the fixes of the file readers. It came with the rule that `rounded to cents` is no unit, and was in no release.

**How it showed.** The amounts were 100 times too large.

**Cause.** A word for rounding counted anywhere in the title.

**Fix.** It must precede `to`, or follow `auf Cent`.

**Tests.** `a_precision_is_no_unit`.

**Cost.** None.
