# The placeholder `0` formed a group, and other spellings changed a report's rows

**Found by** a model testing the clients and connectors.

**How it showed.** Unrelated counterparties with the group `0` or `FALSE` were added up and ranked first, if another cell was empty or the parents of a `group_by` column were unlisted.
An unquoted `Acme, Inc.` made a group `Inc.` in a list whose rows omit empty cells. `where = { group_id = "A" }` omitted A itself, and a filter omitted a value with a no-break space.
A JSON list ignored the `--column` that its series keeps.

**Cause.** One empty cell counted as proof that the export writes a missing group as empty, although a lookup gives both. Unlisted text was an ID only under `group_id`. The check of
short rows looked only for shifted numbers. Filters compared the cell's own text. JSON rows bypassed the reader of amended lists.

**Fix.** An empty cell excuses no default. Text is an ID under a heading such as `parent`, or if it is like `GRP100`. A cell that alone follows a comma and a space is refused if
rows omit cells and it may have moved into the column of groups. A filter on the groups reads an empty cell as the row's own ID, and ignores inner spaces; `group_by` refuses such a
split. A JSON list is read as a data frame is.

**Rejected.** Refusing every new list without groups for a series that has some. That is how a series drops them, and `allow_regrouping` guards the carried inputs.

**Tests.** `further_columns.rs` of the exports, and `test_a_json_list_is_read_with_the_columns_that_its_series_keeps`.

**Cost.** A real group `0` beside empty cells and other IDs needs a row in the list.
