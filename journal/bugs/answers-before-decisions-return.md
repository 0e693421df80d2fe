# After a power loss, parties answered without the last confirmed commands

**Found by** a model testing power losses.

**How it showed.** All parties lost power just after a command had exited 0. During their start, `roster withdraw` found no proposal, an
input to a cancelled occurrence was "saved", `job list` omitted a job, and `--last-finished` returned the previous report.

**Cause.** A party confirms a decision whose record is only queued. The votes are durable, but the register is decided again only a write
and a hop after the sync, and the party answered at once. It answered a status or a list even before its sync.

**Fix.** The end of the sync notes the registers with an accepted value, which include every earlier decision that the party lacks. Requests
wait until those are decided. A status or a list is answered as provisional, and a client needs more than n-(2t+1) other answers, so that
one comes from a party that has confirmed the command. No voting rule has changed.

**Rejected.** Confirming only durable decisions would add a write to every command and result. Waiting for all undecided registers would
never end, because a slot stays undecided until its deadline.

**Tests.** `scenarios/results/provisional_answers.rs`.

**Cost.** A party that restarts under load serves clients up to a write and two hops later. Parties that have restarted and cannot reach
each other no longer give `has_quorum`.
