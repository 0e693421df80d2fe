# Parsing a program's file counted as a lack of progress

**Found by** a model testing the clients.

**How it showed.** A workbook with 100 columns and 40,000 rows ended with exit 3, HTTP 504 or `ClusterTimeoutError` on a healthy cluster, at every repetition.

**Cause.** A program's columns are known only with its job, so they are parsed after the timeout has started. HTTP and Python counted only the end of any parsing as progress.

**Fix.** Without a fixed timeout, parsing has none, and its end restarts the timeout of the next step. Python's first step also reads the file, which can block, and so keeps its timeout. A model that tried to break the fix found that.

**Test.** `only_a_fixed_timeout_ends_the_parsing_of_a_file`. **Cost.** None.
