# Failing skipped occurrences slows other jobs

Open. No fix was attempted.

- **Found by** a model testing recent fixes.
- **Symptom:** after a series of 64 reports missed 9,000 periods, unrelated jobs took 6 to 12 s instead of 0.4 s, on a loaded machine.
  With 30 series that missed 3,000 periods, a party's memory grew from 33 to 564 MB in 55 s.
- **Cause** (read, not profiled): `can_open_early` in `directory/amendments/catch_up.rs` limits how many skipped occurrences are
  undecided, not their rate. `MAX_UNARCHIVED_COUNT` applies per range, and counts neither reports nor series.
- **Test:** `skipped_occurrences_of_all_series_share_one_memory_limit`, an expected failure. It shows the memory growth, not the slowdown.
