# A recipient that a bank had refused, or never approved, got reports with its input

**Found by** a model testing changes of the members.

**How it showed.** A bank approved a client, deleted its name and submitted again, as the manual says. The command exited 0, and the client got the totals. Another bank approved a proposal that lapsed,
replaced its key and copied its `[policy]`. Whoever got that name later was accepted.

**Cause.** Equal amounts counted as a repetition whatever the policy was. And the condition of an approved name was in `[consent]`, without which the name always counted.

**Fix.** A slot reports the policy of its input, with all recipients that approvals can add, pending ones included. A submission with any stricter key is a new revision, and a closed slot refuses it.
A client accepts an added client only up to the version that the parties report as approved by its bank, which can only narrow its own file. The terms keep all other listed names apart,
and the parties accept each once the bank has approved a version that adds it. An approval no longer adds a bank as a recipient of a carried input.

**Rejected.** Comparing only the signer's roster version with the recipient's loses a refusal that is submitted while the change is pending, and an approval that follows a submission.
Moving the condition into `[policy]` would leave existing files unsafe.

**Tests.** `scenarios/members/recipients.rs`.

**Cost.** A bank that has listed an added client by hand must also approve it. A repetition under a stricter policy exits 1 once the occurrence has closed. The terms have a new encoding.
