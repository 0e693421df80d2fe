# A filter omitted the parent under the assigned heading of the groups

**Found by** a model testing the clients.

**How it showed.** With `--column group_id=parent`, `where = { parent = "A" }` gave a total without A's own exposure.

**Cause.** The filter compared its column's name with `group_id` as written.

**Fix.** It compares the headings that both names resolve to.

**Tests.** `a_filter_has_the_parent_under_the_assigned_heading_of_the_groups`.

**Cost.** A series keeps the rows of its stored report until it is amended.
