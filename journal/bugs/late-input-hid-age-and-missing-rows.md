# A late input hid its age and the rows that it lacked

**Found by** a model testing the life of a series.

**How it showed.** A file for an occurrence of 20 hours ago was reported as 59 s old. A counterparty that an amendment had added since counted as zero, and the row did not name the bank.

**Cause.** The age counted from the upload. The input was encoded for the later list, so nothing showed that the file had to fit the earlier one.

**Fix.** The signed terms of a late input have the opening time of the missed occurrence, and the ranges of rows that its list lacks. A file with IDs beyond that list, under `--skip-unknown`, was not limited to it and has no ranges;
a first version named its bank on rows that had its amounts. The ranges so show what `skipping_banks` would have shown for the timely file, and otherwise only public data. Results, statuses and archive entries use them.

**Rejected.** Naming the earlier list in the terms is smaller, but the parties would have to keep a list whose occurrence can be deleted before the input is in a plan.

**Tests.** `scenarios/series/late_inputs/reports.rs`.

**Cost.** A new encoding of the terms, and version 4 of archive entries. A late input after an amendment compares two lists at the client. Beyond 4,096 ranges, some complete rows name the bank too.
A late input of release 0.4.0 has no ranges, and an archive entry of that release keeps the age that it had.
