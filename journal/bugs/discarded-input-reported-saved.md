# The repetition of a discarded input exited 0

**Found by** a model testing the clients.

**How it showed.** A bank submitted to `hourly@1`, the creator cancelled it, and the bank repeated the command. It exited 0 with "already saved", although the series would not carry those amounts.

**Cause.** Only `--carry-if-late` looked at whether a cancellation had discarded the slot's last input.

**Fix.** Every submission to such a slot is refused, and says that the job was cancelled: exit 1, HTTP 409 and `RefusedError`. That includes a cancelled single job.
`--carry-if-late` still saves the file for the next occurrence.

**Tests.** `the_repetition_of_an_input_that_a_cancellation_has_discarded_is_refused`.

**Cost.** A discarded input gets no further receipt or proof.
