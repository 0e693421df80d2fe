# Two stray quotes hid the rows between them

**Found by** a model testing the clients.

**How it showed.** In an export without quoting, the names `"Acme` and `Tubes 5"` joined their rows and all between. The last amount was booked to the first ID.

**Cause.** The file is valid CSV. Only a quote [after a space](multiline-cell-after-space.md) was checked for a second reading.

**Fix.** A record is refused if it has only those two quotes, each of its lines has as many cells as it has, its numbers are numbers in every line, no space follows an enclosed separator, and no line of the file has a quoted separator. The count of separators alone would refuse postal addresses.

**Test.** `stray_quotes_do_not_join_rows`.

**Cost.** A file whose only quoted cells are like `Acme,Inc<LF>London,UK` has to quote a further cell of that row. Stray quotes around a text with a comma and a space are still read as one cell.
