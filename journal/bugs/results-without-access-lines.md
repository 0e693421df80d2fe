# Results were served without their access lines

**Found by** models testing the HTTP API and the reported bugs.

**How it showed.** While the reader of standard error stalled, 501 results were served and about 300 lines written. With `QUORATE_LOG=warn` there was no line at all.

**Cause.** The line was an ordinary event, which the filter could disable and the queue could drop.

**Fix.** The filter always has the access log's target. A logged request waits until its line is written, and gets 503 otherwise.

**Tests.** `no_log_level_omits_an_access_line_and_no_request_runs_without_one`.

**Cost.** A blocked or failing standard error stops the server's submissions, changes and reads of results.
