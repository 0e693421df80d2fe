# A program's JSON result omits the ages of carried inputs

**Found by** a model testing the clients.

**How it showed.** The result named a stale bank, but had no `stale_inputs`, which a report and Python's `get_outputs` have.

**Cause.** `ProgramResult` lacks the field.

**Fix.** None yet.

**Tests.** `the_json_form_has_the_ages_of_the_carried_inputs` is an expected failure.

**Cost.** None.
