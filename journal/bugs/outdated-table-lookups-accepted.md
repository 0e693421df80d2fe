# Outdated lookups in named tables were submitted

**Found by** a model testing the clients.

**How it showed.** `VLOOKUP` over a whole table, `MATCH` with `FALSE`, `XLOOKUP` with six arguments and `IF` with two kept their saved values, although the manual lists them as computed.

**Cause.** Only references to a table's columns were resolved, and each function had one pattern of arguments.

**Fix.** A table's name, `[]`, `[#Data]` and `[#All]` are resolved, but only for that computation: a lookup in the amounts' own table is no total. The lookups accept each spelling of an exact, forward search.

**Test.** `a_lookup_in_a_named_table_is_computed`, and `an_amount_must_be_the_result_of_its_lookup_condition_or_reference`.

**Cost.** None.
