# Python read a program's file again for a late input

**Found by** a model reading the connectors.

**How it showed.** With `carry_if_late`, `submit_arrays` opened its path once for each occurrence, so a file that was replaced meanwhile counted for the earlier period. A pipe was empty the second time.

**Cause.** The reader of later occurrences kept the path, not the content.

**Fix.** The file is read once, while the job is fetched, as on the command line.

**Rejected.** Nothing else was considered.

**Test.** `test_a_late_input_has_the_content_that_its_file_had_at_the_call`.

**Cost.** The content stays in memory until the call returns.
