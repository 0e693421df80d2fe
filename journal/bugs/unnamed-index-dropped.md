# Currencies and signs in an unnamed index were dropped

**Found by** a model testing the clients.

**How it showed.** `pd.concat({"USD": a, "JPY": b})` was added up as EUR, and so was its CSV export. The keys `long` and `short` were lost in the frame.

**Cause.** The Python package passed only the named levels of an index, and the reader examined no column without a heading for currencies.

**Fix.** Unnamed levels of text are passed as the first columns, with an empty heading. Such a column states the currency if each amount has a code in it, and nothing else states the currency of all.

**Rejected.** Columns after the table, which may be a table of exchange rates.

**Tests.** `an_index_without_a_heading_may_have_the_currencies`, and the tables with an `index` in `test_misreads.py`.

**Cost.** Copies that differ only in such a level now count as copies that differ in any other column do. That let [short copies count twice](copies-under-index-keys.md).
