# The unit of the saved values was taken for that of the display

**Found by** a model testing the fix of [a unit that was applied again](displayed-unit-applied-again.md). No release has the bug.

**How it showed.** Saved thousands in the format `#,##0.0,` under `Values stored in EUR thousands` counted as units of 1, and `--scale 1000` was refused. So did those under a second title
`Displayed in millions`, and those in the format `#,##0.0,"m"`. Among divided numbers, the text `41` under `in thousands` counted as 41.

**Cause.** Every stated unit was assumed to describe the display, and a second unit or an unknown text of the format was discarded. A text cell did not count as undivided.

**Fix.** Every such file is refused with both readings, and `--scale` selects either.
A first fix still assumed the display under a title of only known words, and misread `Base unit: EUR thousands` and the format `#,##0,",000"`. A text amount makes the formats mixed.

**Tests.** `a_unit_that_may_describe_the_saved_values_requires_a_scale`, `a_cell_format_does_not_divide_an_amount_saved_as_text`.

**Cost.** A dividing format under a stated unit needs `--scale 1`, as in 0.4.0. Under a title such as `Acme loans in EUR thousands`, a wrong `--scale 1000` is accepted.
