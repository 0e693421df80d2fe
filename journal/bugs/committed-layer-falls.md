# `committed_layer` fell

**Found by** models that tested lost snapshots and changes of the parties.

**How it showed.** A finished job had fewer layers after its dealt result was computed again, and 0 while its archived result had yet to move to new parties.
After a restart of all parties, a job of the previous parties had layer 0, with `has_quorum` false.

**Causes.** Only the result had the number of its layers, which depends on the randomness. And a party that had not finished its sync answered for an inherited job
before it had asked the previous parties.

**Fix.** The register of the end time also decides the number of layers, and the archive entry takes it over. A client has that register decided before it shows the end.
Where only a missing result has the number, the status has `has_quorum` false. The status of an inherited job waits for the previous parties also during the first 5 s of a sync.

| rejected | objection |
| --- | --- |
| Ask the previous parties for archived jobs too | One query per job of a list, and no help for a recomputed or lost result. |
| The greater of the decided number and that of the result | It would fall again when that result moves. |
| Repeat a list until the number is known | A lost result of an earlier release would block every export. |

**Tests.** `a_result_that_is_computed_again_keeps_its_committed_layer`, `simulation/inherited_layers.rs`, and `an_archived_set_without_its_results_has_its_layers_and_a_report_says_that_it_lacks_them`.

**Cost.** The value of the register and the archive entry each gain a field at their end. Those of earlier releases are read without it.
