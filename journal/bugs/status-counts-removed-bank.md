# A status counted a removed bank's input that the result lacked

**Found by** a model testing the core.

**How it showed.** After a bank's removal, `job status` and `job list` of a finished job named it as submitted or stale, until the job was archived.

**Cause.** A party built the view from the slots, and the plan omits removed banks afterwards. The client also took an input from any party, even one without the plan.

**Fix.** A view has only the inputs of the job's suppliers. Once a party has the plan, the client takes the inputs only from such parties.

**Tests.** `a_status_omits_the_input_of_a_removed_bank_as_the_result_does`.

**Cost.** None.
