# Do the regression tests fail on release 0.1.0?

## Problem

The faults of `92075ae` were fixed together with their tests, so nothing showed that the tests detect them.

## Method

Each test was applied to `92075ae` in its first form, with the simulator's new faults. The product's code was unchanged. Calls that
0.1.0 lacks were replaced by their predecessors, and assertions about new fields were removed. The simulated disk and clock were given the
behaviour of that release's host: a failed read is a missing blob, and time never steps back. The leaked-key test ran that release's procedure.

## Results

| fault | test | outcome on `92075ae` |
| --- | --- | --- |
| a read error deletes blobs | `read_errors_at_every_party_lose_no_input` | the job never ends |
| safe to stop without shares | `wiping_each_party_once_it_is_safe_to_stop_loses_no_input_and_no_result` | the job never ends |
| a lost volume counts as intact | `lost_hosts_with_new_configurations_recover_before_they_vote` | one ID is created twice |
| a clock error stays in force | `brief_clock_errors_delete_no_result_and_close_no_occurrence` | an occurrence closes before its deadline |
| a late replacement | `a_replacement_that_timed_out_never_overwrites_a_later_successful_submission` | total 200, expected 100 |
| a cancelled input is carried | `inputs_of_cancelled_occurrences_are_not_carried_forward` | total 5,003, expected 103 |
| timers miss their period | `timers_at_or_shortly_before_a_boundary_reach_the_occurrence_that_opens_there` | the previous occurrence |
| misread files | `a_short_row_is_refused_if_its_cells_may_be_shifted`, and two more of `misreads.rs` | totals of 8,100, 742 and 5 instead of refusals |
| ignored labels | all 11 cases of `test_labels.py` | labelled inputs are accepted by position |
| untrue status | `a_restored_party_reports_no_status_until_it_has_recovered`, `parties_with_full_disks_are_neither_ready_nor_safe_to_stop` | `collecting` for a finished job; 4 ready |
| a repeated seed | `clients_that_repeat_a_seed_reuse_no_mask` | one mask covers two inputs |
| restored disks | `second_plan_gets_its_own_randomness` | two plans consume one segment |
| a leaked key is kept | `replaced_roster_refuses_the_leaked_key` | the new roster has the key |
| one corrupted field | `a_field_that_one_party_always_corrupts_stops_no_other_party`, `a_failed_job_gives_no_result_after_every_party_restarts` | the job fails; a failed job gives a result |
| faulty memory | `random_bit_flips_at_one_party_fail_no_job_and_name_no_other_party` | 8 attempts fail |
| an oversized program | `the_index_lists_of_a_stage_are_limited` | it is accepted |
| blocked resources | `a_party_whose_log_is_not_read_runs_jobs_and_stops`, `idle_connections_leave_file_descriptors_for_jobs_and_for_a_scraper`, `retries_during_full_disks_do_not_lock_a_bank_out` | two timeouts; the 65th upload is refused |
| many retained jobs | `a_wiped_party_fetches_retained_results_in_a_window_and_counts_none_as_active`, `a_series_is_found_behind_more_newer_jobs_than_a_list_holds` | 301 active jobs; no finished occurrence |

`keys_rotate_during_one_clock_error_and_after_an_error_of_all_clocks` at first passed on 0.1.0, where the party with the wrong clock
keeps rotating the keys until it restarts. With a case that restarts it, the test fails there. The rollback test shows the reuse only with dealt randomness, since 0.1.0 does not tell the simulator which preparation a plan uses.
