# `job list` omits skipped occurrences

Open. No fix was attempted.

- **Found by** a model testing recent fixes.
- **Symptom:** after a series missed 10,000 periods, `job list ID --since --until` over 100 of them printed `[]` and exited 0.
- **Cause:** only opened jobs enter the history (`insert_job` in `directory/lifecycle.rs`). Skipped occurrences open behind the
  current one, and a page does not know of the unopened part of a range.
- **Test:** `the_job_list_includes_skipped_occurrences_that_have_not_failed_yet`, an expected failure.
