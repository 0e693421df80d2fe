# A workbook's note about its unit was ignored

**Found by** a model testing the clients.

**How it showed.** `All amounts are in EUR thousands` passed on a cover sheet after a cell such as `Note:`, beside the header, and in a comment, a text box or the page header.

**Cause.** A longer row of another sheet counted as part of another table, a note beside the header was recognized by its first word, and the other texts were not read.

**Fix.** The reader takes comments, text boxes and page headers. A page header is a title. Most texts in the other locations are about something else, so `general_notes.rs` classifies the subject of each,
and the location sets how general it must be: `in thousands` suffices on the heading of the amounts, and `All amounts` is needed on a sheet with a table of its own. A malformed comment or drawing is skipped, as it was.
A note [about other numbers](notes-about-other-numbers-refused.md) is ignored.

**Tests.** `a_note_on_a_cover_sheet_may_have_further_cells`, `a_note_beside_the_header_may_have_a_label`, `a_comment_a_text_box_or_a_page_header_states_a_unit`.

**Cost.** Such a file needs `--scale`, `--column currency=` or `--column as_of=`. Comments and drawings are inflated, within a second budget of the same size as that of the cells.
