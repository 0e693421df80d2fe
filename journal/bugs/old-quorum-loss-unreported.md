# No status said that the old parties lacked their quorum

**Found by** a model testing the operator's tools.

**How it showed.** A dead party was replaced, and another failed between the seal and the move of the inputs. A due job waited for it and
was `running`, while `cluster status` exited 0.

**Cause.** Every status counted only the parties of the new roster.

**Fix.** A new party counts the old ones that answer it. While they are no quorum, a due job that needs them is `paused` and names the banks
whose inputs have not moved, and `cluster status` reports `missing_old_party_count` and exits 3.

**Rejected.** Failing `/readyz` would take parties out of service that can run every new job.

**Test.** `a_job_is_paused_while_its_inputs_wait_for_a_quorum_of_the_old_parties`.

**Cost.** A field in the status of the cluster. The loss is reported some seconds after it happens.
