# The amount of an escaped ID was dropped, or booked to another counterparty

**Found by** a model testing the exactness of programs, and by a model following its leads.

**How it showed.** `submit_arrays` saved zero for the ID `'-7`, which `job show` prints for `-7`. With both `'-2` and `-2` listed, the IDs of `get_counterparties` all went to `-2`.

**Cause.** The apostrophe of CSV output was also removed from values in memory, which were never escaped. Arrays were validated with that step, and then looked up again without it.

**Fix.** Only the cells of a file are unescaped. One function matches IDs with the list for every kind of input. An input in memory gets the unescaped form only if its own is not listed.

**Rejected.** Refusing every such ID in memory, since a data frame that was read from a downloaded list has them.

**Tests.** `only_the_cells_of_a_file_are_unescaped`, `test_the_ids_of_a_mapping_are_exact_unless_only_their_unescaped_form_is_listed`.

**Cost.** A list that is created from such a data frame keeps the apostrophes. Pass the file instead.
