# A series released reports with fewer than t+2 fresh inputs

**Found by** models testing changes of the parties and of the members.

**How it showed.** A series was created with 3 banks, and the cluster grew to 7 with t=3. An occurrence with 3 fresh and 4 carried inputs was released, so two banks and the recipient could read the third bank's change.

**Cause.** The minimum of t+2 was capped by the suppliers at the creation.

**Fix.** It is capped by the suppliers of the plan, if those are more. An added bank counts from its first input, as for the minimum of banks. A result that was released before stays, since no evaluation fails a committed result.

**Tests.** `the_minimum_of_fresh_inputs_counts_the_banks_that_were_added_to_a_series`.

**Cost.** Such occurrences now fail, as those of a newer series do.
