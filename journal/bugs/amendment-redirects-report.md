# An amendment gave a removed recipient's report to another member

**Found by** a model testing changes of the members.

**How it showed.** After the only recipient of a report was removed, any amendment without `--recipient` exited 0. A single report then went to the creator, and a report of a set to the set's default recipients.

**Cause.** The amendment dropped removed members from the list that it kept, and an empty list selects the default.

**Fix.** `list_current_names` never returns an empty list. The amendment is refused and names the option: `--recipient` for a single report or for a default that a report needs, and `--reports` for a report of a set.

**Rejected.** Keeping a report without a recipient would make the banks' inputs pay for a result that nobody can read, and a specification needs a recipient.

**Tests.** `an_amendment_gives_the_report_of_a_removed_recipient_to_nobody_else`.

**Cost.** Such a series can be amended only together with new recipients.
