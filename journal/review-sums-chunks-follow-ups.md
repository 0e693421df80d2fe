# Review of coded sums, prepared chunks and follow-ups

This review is model-labelled, by a model that wrote none of the code. It looked for wrong answers, lost data, a mask that covers two values, a leak of one bank's amounts, and a job that never ends.
All five findings came from reading, and a test then confirmed each. "Argued" means that nothing ran.

## Findings

| commit | attacker | effect | cause | test |
| --- | --- | --- | --- | --- |
| 28ed9a21 | the creator alone | With `allow_subsets = false` and `max_top_count = 3`, it read the totals of rows 8 to 10 of 100. | A follow-up's program named fewer rows than the inputs have, and a stage may read a prefix of an input. In other jobs the banks' clients compare the two. | `a_program_with_fewer_rows_than_the_inputs_has_no_result` |
| 28ed9a21 | the creator and one party | It read one bank's amounts. | Only the request path required a finished source. The verifier of claimed definitions took any plan, also one that had failed with a single input. | `a_job_that_has_failed_with_one_input_is_no_source` |
| 28ed9a21 | the same | It ran 4 follow-ups on a budget of 2, and could have continued. | Entries were merged by a shorter key than the one that pays, and the oldest gave the time. A backdated entry so hid the real one. | `a_backdated_entry_with_the_same_id_hides_no_follow_up_from_the_budget` |
| 28ed9a21 | one party and any member without a party | The source and its series never got another follow-up. | An entry was not compared with its source, so it could state other banks and an unlimited window. | `an_entry_with_other_banks_and_an_endless_window_blocks_no_follow_up` |
| 3749efce | more than t lost shares of a sum, while n-(2t+1) parties stop | The job waited although a quorum had all inputs. | A sharing was replaced only after a proof of its loss, which needs the stopped parties. | `a_quorum_replaces_the_sharing_of_a_sum_that_only_stopped_parties_may_hold` |

The first four have one cause: a follow-up is the first job whose definition no bank's client sees, so the parties must repeat every check of that client, on every path to a decision.
3d482e96 fixes them, and a512435d the last. Both fixes were read again, and not attacked with further tests.

## What held

### Coded sums (3749efce, 164f83d3, b2c56f95)

| question | answer | evidence |
| --- | --- | --- |
| Can one plan read two sharings of a sum? | Yes, if a party's engine has its share before the sharing is replaced. The round's tag then fails, because it covers the operands, and the retry reads the new sharing. It cost 0.9 s, and no party counted as faulty. | `a_quorum_whose_parties_have_read_two_sharings_of_a_sum_gives_the_right_result`. The earlier test restarted all parties, and so never mixed them. The simulator later found one mask over both, so [the replacement was removed](coded-inputs.md#a-lost-sharing). |
| Do the pieces of all n dealers tell t parties more than those of 2t+1? | No. Each dealing has its own coefficients, which cover the sum, the sharing and the chunk's bytes. | argued |
| Do retained pieces mix two dealings after a dealer's restart? | No. A selection's ID covers each dealing, and a piece of another one is dropped. | argued |
| Can t parties subtract two sums that differ in one bank? | No. With PRSS the mask's keys derive from the sorted headers, and otherwise only the public vector is sent. An unasked fragment is the one that a request would get. | argued |
| Does an amendment of the form break carried inputs? | No. | A series changed its form in four consecutive occurrences, in both modes. Each had a carried input of the other form, a restart of all parties, a wiped disk, a bare quorum and a follow-up. |

### Prepared chunks (712337aa)

| question | answer | evidence |
| --- | --- | --- |
| Do two chunks share a mask? | No. Prepared masks and the key's summand have the chunk's scope, each dealer's summand is a part of its own, and no index of scope 0 reaches 2^23. | argued |
| Can two attempts publish different candidates under one prepared mask? | No. The pivots and the public order of the rows come from prepared masks, and a failure before the shuffle takes a new preparation. | argued |
| Can a shared encoding give a peer this party's dealt masks? | No, only because a preparation's result is never written with masks. `decode_public` keeps all of its input, so a change of that rule would leak them. | argued |
| Is the division into subgraphs right for stages other than the chunks'? | Yes. | With `MIN_SUBGRAPH_BYTES = 0`, the first-tier tests of `quorate-circuit` and `quorate-evaluation` passed, random programs included. The one exception asserts that the default divides nothing. |
| Does the unprepared pipeline, which 8836dc5a keeps for k above 2,048, still run with PRSS? | Yes. It had only a cleartext test left. | `another_quorum_takes_over_between_unprepared_chunks` |

160 simulator seeds ran at 712337aa, 40 each from 31,250,700, 156,250,700, 10,156,250,700 and 11,125,000,700: chunks alone, with changes of the parties, also with coded inputs, and dealt coded inputs with changes.
Seeds 156,250,710 and 10,156,250,710 failed with a job that had not ended. In the first, a budget of 16 kB runs five reports of 24 s in turn, and the last was at layer 14 when the run ended. That is the known wait for memory, and no stall.
The second is the same scenario with coded inputs, and was not replayed.

### Follow-ups (28ed9a21, 3d482e96)

A program with more rows than the inputs, or with another count behind a row map, fails its job and stops no party (tested). By reading: a set's reports share one budget, a set whose carried input refuses it is no source,
a missing skip flag counts as an exceeded gross limit, and no follow-up runs without a bank of its source. A return of the whole cluster to backups renews the budget.

Programs as follow-ups were only read. Declarations name their banks, so a reordered list cannot swap two inputs. A row map is checked against the program's length, and amounts outside the range are zeroed before any reveal.

## Changed tests since b505bc62

The comparison ends at d07d46c3. Three tests of `transfer/tests/memory.rs` had lost their cases with several banks and a bound on the grants, which 36c78c18 restores. These check less, or something else:

| test | change |
| --- | --- |
| `run_series_with_restatements` | It excused `series-fix-4` for never ending, and now excuses any one restatement. |
| `a_copy_to_store_waits_neither_for_uploads_nor_for_withdrawn_copies` | It expects 3 and then 7 grants, in place of 2 and 5. |
| `a_release_that_finishes_no_job_is_not_final_and_banks_can_go_back` | Its jobs now make progress, because a trial with hanging jobs fails. A new test covers that. |
| the tests of `report/chunked_filter.rs` with PRSS | They now run prepared chunks. No test checks the masks, the revealed values or an unusual pivot of unprepared chunks with PRSS; with dealt randomness they still do. |

## Not tried

- Real processes, and lists long enough for the default division into subgraphs.
- A slow link during the resharing of a sum, beyond the simulator's random faults.
- P3 with 17 to 33 slow parties of 100. Since 712d2577, more than 16 suspects count as overload, and no spare dealer replaces them.
- P3 with two slow members of a committee of 2t+2, which jobs behind a backlog have since 8c4af40e.
- The HTTP, Python and dashboard paths of follow-ups.
