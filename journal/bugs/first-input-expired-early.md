# An input to the first occurrence expired early

**Found by** a model testing the life of a series.

**How it showed.** A daily series with a maximum age of 12 hours did not carry an input whose occurrence had opened 10 s earlier.

**Cause.** The age counted whole periods, but the first occurrence opens at the creation.

**Fix.** `compute_input_age` subtracts the opening times, for the carry, the expiry time and the keeping of expired inputs.

**Tests.** `the_age_of_an_input_to_the_first_occurrence_counts_from_its_opening`.

**Cost.** None.
