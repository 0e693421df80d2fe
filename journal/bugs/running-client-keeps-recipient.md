# A running client submitted for a recipient that its bank had deleted

**Found by** a model testing the clients.

**How it showed.** The command line refused the job, but `quorate serve` and a Python client saved the input, and that member got the report.

**Cause.** A client read the recipients again only after a change of the roster, and fell back to those of its start if the file did not parse.

**Fix.** It reads them for every submission, and a file that does not parse refuses it. A client whose file is gone, or was a pipe, keeps its policy, as in release 0.4.0. The first form of the fix refused a pipe: `a_configuration_from_a_pipe_is_read_once`.

**Test.** `a_running_server_submits_for_no_recipient_that_its_policy_has_lost`. **Cost.** One read of `client.toml` per check.
