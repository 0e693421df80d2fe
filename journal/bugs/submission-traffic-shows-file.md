# A bank's traffic showed the size of its file

**Found by** a model testing privacy.

**How it showed.** A bank's party probed its link only if the file had 256 KiB, which two peers saw. The time from a client's connection to its upload grew from 20 to 260 ms with the rows of a workbook.

**Cause.** The probe's condition was the private size of the file, and the file was parsed between two messages.

**Fix.** The probe depends on the length of the job's list. The command line, the server and Python parse a file before their first request. The matching of IDs, and the delay after a known timer, still depend on the rows; the threat model gives the remedy.

**Tests.** `no_party_is_contacted_before_the_file_is_parsed`.

**Cost.** Parsing no longer overlaps the connection and the job's download, which adds the shorter of the two to a submission.
