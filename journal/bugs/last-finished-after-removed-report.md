# `--last-finished --report` failed after an amendment had removed the report

**Found by** a model testing the clients.

**How it showed.** Once an occurrence without the report had finished, the command exited 2, although an earlier one had it.

**Cause.** A finished set was taken without a look at its reports.

**Fix.** The search skips the occurrences of each amendment that lacks the report. If none has it, the newest result's error names the reports.

**Tests.** `the_last_result_of_a_report_is_found_after_an_amendment_has_removed_it`.

**Cost.** With `--report`, the definition is read once more.
