# Signs and units in known words were ignored

**Found by** models testing the connectors and trying public bug reports of other systems.

**How it showed.** Short positions counted as long, and thousands as units: beside one closed position marked `flat` or `NULL`, in a column of floats, `Enum` members or bytes,
under `is_negative` with empty cells, in a Windows-1252 file, and in a workbook's number format.

**Cause.** A column was examined only if every value in it was known, and values were compared as text. The checks never saw cells of other types, and of a format only its currency.

**Fix.** A placeholder counts as an empty cell. Other unknown values no longer hide known ones that most rows have, if the heading or the words leave no other reading. Numbers are
compared by value, and another spelling of the value of `--negative` is refused. Python passes the text of `Enum` members and bytes. An invalid byte matches the accented letter
of a known word, or a currency symbol beside a unit. A format's unit counts as far as its commas do not only scale the display, and its sign if it shows a positive value as negative.

**Rejected.** Decoding invalid text as Windows-1252 would guess the encoding of IDs too. Ignoring any one unknown value refused a `default_flag` of -1, 0 and 1 in
generated exports. Ignoring every value of a zero row refused a `unit` column of business units, and a `factor` column of conversion factors.

**Tests.** `stated_terms.rs` of the exports, and `python/tests/test_misreads.py`.

**Cost.** A column that 0.4.0 accepted only because of a placeholder or a zero row is now refused like the same column without it.
