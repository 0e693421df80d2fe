# Skipped IDs went unreported, and past the bank's policy

**Found by** models testing the connectors and the exactness of programs.

**How it showed.** With one sheet per input, `--skip-unknown` dropped half of the first sheet without a word. `PUT .../arrays` did not name the IDs that a late input skipped.

**Cause.** Each column overwrote the skipped IDs and the ID count of the one before it. The HTTP handler kept those of the missed occurrence.

**Fix.** The skipped IDs and the count are those of all columns together. The handler answers with the IDs of the last reading, as that of a report's input does.

**Rejected.** Refusing columns on different sheets, which is an ordinary layout.

**Tests.** `the_skipped_ids_of_every_sheet_are_reported`, `test_late_arrays_name_the_ids_that_the_later_list_lacks`.

**Cost.** One set of the file's IDs while it is read.
