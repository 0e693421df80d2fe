# The currency in a column of units, a second column of signs and a title's date were ignored

**Found by** a model testing the clients and connectors, and by a model following up other models' findings.

**How it showed.** `JPY m` under `unit` counted as millions of euros. After `--column sign=D/C`, a column with `long` and `short` was no longer examined, and likewise a `multiplier` beside
an assigned `unit`. A file with `As of: 2020-01-01` above its header fitted any job.

**Cause.** The parser of units dropped each currency. An assigned heading switched off the check of all other columns. Only columns were compared with the job's time.

**Fix.** The currencies of a column of units are compared with each other and with the job. The other columns are checked against the amounts as the assigned one leaves them, and a
further empty assignment dismisses them. A row above the header with only `As of` and a date counts as an as-of column.

**Rejected.** Applying two columns, since they may state one sign twice. Reading `Report date` in a title, which is often the day of the run.

**Tests.** `further_columns.rs` of the exports.

**Cost.** A second column that repeats several different units row by row needs the dismissal.
