# An outage of the secrets store kept a party down and locked `serve` out

**Found by** models testing the operator's tools and changes of the members.

| how it showed | cause | fix |
| --- | --- | --- |
| A party whose `identity_command` failed once exited 2, after which the unit does not restart it. | Every failure was a configuration error. | A command that fails, times out or prints nothing gives exit 1. |
| After a change of other parties, `serve` answered 403 while the command failed, and nothing while it hung. | Each reconnection ran the command on the runtime's threads, and any error meant a removal. | A client keeps its keys. It runs the command only if the roster has none of them, once at a time and on another thread. Requests keep their timeouts, and get 503 with the cause. |
| A command that left an agent running and printed nothing blocked its caller until the agent exited. | The read of the pipe had no timeout. | The read does not block. |
| A `serve` that missed two rotations answered 403 until its restart. | A replaced key gets the chain only up to its own end, and the client looked for the newest key there. | It continues with the roster file's chain, or fetches the chain with the new key. |

**Tests.** `an_outage_of_the_secrets_store_lets_the_service_restart_the_party`, `a_server_needs_the_secrets_store_only_for_a_new_key`,
`an_agent_that_keeps_the_output_open_does_not_block_the_caller`.

**Cost.** None measured.
