# A short frame counted twice under the keys of an index

**Found by** a model that tried to break [the fix for unnamed indices](unnamed-index-dropped.md).

**How it showed.** `pd.concat([frame, frame], keys=["a", "b"])` with 2 to 4 distinct amounts was saved with doubled amounts, and so was its CSV export.
It was refused without `keys`, with 5 amounts, and as a file without the index.

**Cause.** Since that fix, the keys reach the reader as a column, which told the copies apart.

**Fix.** A column without a heading is disregarded if its values form runs of one length above 1, with an equal part of the copies in each.
Distinct labels per row, alternating labels and a column with a heading still make rows differ. A single repeated row counts, as in a file.

**Tests.** `copies_under_the_keys_of_an_index_without_a_heading_are_refused`, and the table "copies under the keys of an index" in `test_misreads.py`.

**Cost.** Two desks with the same IDs and amounts in every row need `--copies 1`, or a name for the index.
