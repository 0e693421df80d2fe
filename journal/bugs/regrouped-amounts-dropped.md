# An amendment dropped the carried amounts of regrouped and respelled counterparties

**Found by** a model testing the life of a series, and one following up suspicions.

**How it showed.** Under `allow_regrouping`, two counterparties joined a group while a bank was late. Its amounts for them counted as zero, and the largest row left the report without any warning.
Renaming all groups removed the bank from every row. An ID in its other Unicode form lost its amount in the same way, under the default policy.

**Cause.** A row of the input went to the row with the same key, which was the `group_id` or the ID, folded only in letter case. Files compare IDs in Unicode NFC.

**Fix.** A total follows its members. If they are in several groups, if only some are removed, or if a single report would sum two rows of the input, the occurrence fails and names the bank,
and `job amend --check` says so. IDs without an equal spelling are matched in NFC, also by `--changes`. A report counts the rows that each carried input lacks, released or not.

A party derives the map again at every start, so the plans of earlier releases must keep theirs. The new rule applies to new terms, and to an older input from the first time that this
release carries it, which the slot records as `is_upgraded`.

**Rejected.** Summing merged rows at the parties is wrong for floored amounts and holder counts, and exceeds the bound that the bank has checked. Matching all IDs in NFC would merge two rows of a stored list that has both forms.

**Tests.** `scenarios/amendments/regrouping.rs`.

**Cost.** An occurrence that moves or removes a member of a silent bank's group now fails. It had a wrong total with a warning, if the row was released. The input record has a new encoding.
