# Only a bank's file had the checks of units, signs, currencies and rows

**Found by** models testing the connectors and the exactness of programs.

**How it showed.** Limits in millions made every row a breach. A unit was lost in a program's positional file, in a scalar's heading and in the name of a pandas Series. A
mapping of arrays counted a doubled export twice.

**Cause.** The checks were methods of the reader of exposures. Each other reader parsed its numbers by itself.

**Fix.** `TermChecks` and `RowChecks` hold the checks once. The numbers of a list, scalars, positional files and the other columns of a positional data frame run the first through
`check_value_column`. Arrays by ID run the second, and take the options that answer it. The name of a Series is checked as a heading.

**Rejected.** Converting a mapping into a data frame would limit it to 256 columns and to amounts below 10^13. Applying `--scale` to limits is a new feature, and the series would have to keep it.

**Tests.** `other_readers.rs` of the exports. `python/tests/test_misreads.py` gives each kind of misread to every reader, through the command line, HTTP and Python.

**Cost.** One more pass over the file for each column of limits, each scalar and each positional file, and one search for sums for each column of a mapping.
