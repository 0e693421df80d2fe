# CSV answers omitted notes that the other formats have

**Found by** models testing programs and the HTTP API.

**How it showed.** The HTTP CSV of a program's outputs did not name a bank that had skipped its largest ID. That of changes showed a bank's whole book as a move, and did not say that the previous report lacked the bank.

**Cause.** An HTTP answer has no standard error for notes, so they become columns. Each path had its own incomplete list of them.

**Fix.** Outputs have `skipping_banks` and `missing_banks`. Changes have a `previous_` column for each kind of bank, with `previous_job_id`.

**Tests.** `the_csv_form_names_the_skipping_banks_and_the_inputs_that_lack_ids`, `the_default_csv_of_changes_names_the_banks_that_the_previous_report_lacked`.

**Cost.** Further last columns, only in answers that have such a note.
