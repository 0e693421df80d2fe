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

**Comparison with 0.4.0.** A model's generator wrote CSV files and workbooks of 2 to 2,000 counterparties, with columns, titles, formats and formulas chosen to resemble units, signs
and currencies. The first 500 had 31 new refusals, which led to the rejections above. Of the last 500, with new seeds, 481 gave the exact total in both
releases, and both refused 18. One was newly refused: its `denomination` had only `1000` and `NULL`, which 0.4.0 refuses too with empty cells in place of `NULL`. An earlier round also had a
`factor` of only 1.0, 0.0 and 0.01, which 0.4.0 refuses if it is written 1, 0 and 0.01.
