# A submission exited 1 although its input was in the result

**Found by** models testing changes of the members, and suspicions from the journal.

**How it showed.** A submission overlapped the removal or the new key of its bank, or redialled while the bank was at its connection limit. It exited 1, and the totals included it. With full disks, the repetition of a command that had exited 3 exited 1 at once.

**Cause.** Only refusals of the upload counted as an unknown outcome. A refused key or connection ended the command from outside the attempt that had sent the proposal, and so did the checks of a new attempt. A full disk was final before the command's own proposal.

**Fix.** `follow_epochs` keeps across attempts whether a proposal was sent, for inputs, creations, amendments, cancellations and roster commands, and turns such errors into exit status 3. An upload to full disks always retries until its timeout.

**Tests.** `a_submission_whose_bank_is_removed_before_its_receipt_has_an_unknown_outcome`, `full_disks_refuse_an_input_and_lose_nothing`.

**Cost.** Every submission to full disks waits for its timeout.
