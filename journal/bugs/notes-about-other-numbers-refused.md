# Titles and notes about other numbers refused a file

**Found by** a model testing the fixes of [ignored notes](workbook-notes-ignored.md) and [dates](title-with-date-and-currency-ignored.md). No release has the bug.

**How it showed.** Correct files were refused for `Tier 1 capital for large exposures as of` another day, a comment `in EUR millions` on the capital, the caption of a summary sheet,
`Amounts in thousands replaced by units` in a change log, and the heading `Notes (EUR m)` above numbers. The message named no sheet or comment.

**Cause.** Any words could precede `exposures`, and a note was classified without the numbers beside it.

**Fix.** A date after `for` or `to` and `exposures` is that of the preceding noun. A comment on a labelled number is read after that label. Its unit, or that of another table's caption, is ignored only if
it has a currency and the table has a title like `Amounts in EUR`. A unit that is `replaced by units` and the heading of other numbers state none. Each message names the location of its text.

A page footer `Limits in EUR m` is still refused, as that title is, since `Loan book in EUR m` differs only in its noun. So is a change log in other words, which may announce the current unit. `--scale 1` dismisses both.

**Tests.** `the_date_of_something_related_to_the_exposures_is_ignored`, `a_comment_on_another_number_describes_that_number`, `the_caption_of_another_table_or_a_replaced_unit_states_none`,
`the_heading_of_another_column_of_numbers_is_no_note`, `a_refusal_names_the_location_of_a_note`.

**Cost.** The date of a title such as `Submission for large exposures as of` is not checked.
