# A cancellation restored an input with a policy that its bank had withdrawn

**Found by** a model testing the clients.

**How it showed.** A bank deleted a recipient and submitted to `@2`. The creator cancelled `@2` and added that recipient, who got the totals of `@3` with the bank's input of `@1`.
Repeating `@1` under the stricter policy had exited 0.

**Cause.** A cancellation discarded the timely input together with its policy. And a party stopped reporting the policy of an input once there was a newer one, which a cancellation could still discard.

**Fix.** If the last discarded input has a stricter policy than the input that would be carried, the next slot decides absence, and no later occurrence finds that input.
While a cancellation can restore an input, its repetition under a stricter policy fails.

**Rejected.** Checking only the next occurrence against the discarded policy lets the creator amend the one after it. Carrying the input with both policies keeps the bank in the reports,
but needs a new encoding of the record, and a second policy in every check of a carried input. A bank that has just submitted is unlikely to be silent.

**Tests.** `a_cancellation_restores_no_input_with_a_deleted_recipient`, `a_stricter_policy_refuses_the_repetition_of_an_input_that_a_cancellation_can_restore`.

**Cost.** That bank is absent until its next submission, also from a job that its stricter policy accepts.

**Follow-up.** A model that tried to break this fix lost a carried input of release 0.3.0, which had signed "all banks" as a number. A minimum that covers all current banks now equals that: `a_cancellation_restores_an_input_whose_minimum_is_the_number_of_all_banks`.
