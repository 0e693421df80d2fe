# A large file with a column of units always exited 3

**Found by** a model testing the clients.

**How it showed.** 7,000,000 rows with `--column scale=unit` ended with "timeout while reading a file" after 60 s. Release 0.4.0 took 24 s.

**Cause.** The new check of a unit's currency tokenized the cell of every row. Two spellings of one as-of time were parsed for every row too. And the timeout for a lack of progress covered the parsing, which reported none.

**Fix.** Each distinct cell is parsed once, in a bounded cache. Only an explicit `--timeout` limits the parsing, since it waits for nothing.

**Tests.** `the_number_of_parsed_units_and_times_does_not_grow_with_the_rows` counts the work.

**Cost.** None.
