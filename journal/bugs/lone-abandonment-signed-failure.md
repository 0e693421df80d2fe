# A party that had abandoned a job alone signed its failure

**Found by** a model reading `runs/outcomes.rs`, and reproduced in a scenario.

**How it showed.** One party had abandoned a job whose result the others held. After an altered party had claimed an unsigned failure, it signed that failure on request.
With t altered parties that is the t+1 signatures after which no party repairs the result.

**Cause.** A party's own abandonment record counted as evidence of an unsigned failure, for the sake of the failures that releases up to 0.3.0 stored. An abandoned party that proposed the result
also accepted any decision. A party that accepts a failure signs it.

**Fix.** An unsigned failure needs the party's own vote, which follows 2t+1 reports, its earlier record of that failure, or t+1 votes.

**Rejected.** Accepting the failure without signing it. The party would record it, and sign after its next start.

**Test.** `a_party_that_abandoned_a_job_alone_signs_no_claimed_failure`.

**Cost.** An abandoned party that has no record of an unsigned failure waits for its peers' reports or votes.
