# `where` dropped rows that spelled their number differently

**Found by** a model testing the clients.

**How it showed.** `where = { weight = "2.5" }` omitted the rows with `2.50`, `"2"` those with `2,00`, and `"true"` those with `1`, without a message.
`group_by` made two groups of `2.5` and `2.50`.

**Cause.** Text was compared as text. [The earlier fix](bug-filter-depends-on-number-format.md) covered typed numbers, and integers with a decimal point.

**Fix.** `categories.rs` reads both with the parser of amounts, at any precision. Equal values match, unless they can be two codes, as `1.1` and `1.10`
can. Then the heading or another cell decides, or the list is refused.

**Tests.** `a_filter_drops_no_row_for_the_spelling_of_its_value` and `the_spelling_of_a_number_splits_no_group` in `exports/filters.rs`.

**Cost.** Codes such as `1.1` and `1.10` need a heading that says so.
