# An approval did not reach a carried input or the check of an amendment

**Found by** a model testing changes of the members and of the parties.

**How it showed.** A bank approved a recipient while the change was pending, and then submitted as usual. Its carried input refused that recipient, so the report failed. `job amend --check` named every bank as refusing
a recipient that all had approved. And a bank that approved a pending version was shown the earlier ones as approved, although its input could not move.

**Cause.** A submission does not fetch the roster, so the signed policy omitted the name, and the parties took the later input for a refusal. The check got only the approvals for the present recipients.
The parties read only the approvals of decided versions.

**Fix.** The terms list the names that await an approval or a version. The check gets the approvals for all members. `roster approve` of a pending change also approves the version in effect.

**Tests.** `scenarios/members/recipients.rs`.

**Cost.** One more request, if the bank has not approved the version in effect.
