# A lagging party could propose a bank as absent although its input could be carried

**Found by** a model reading the search for a carried input. On real processes it never showed, in 688 occurrences, because a party that pulls a log learns plans before archive entries.

**How it showed.** A party knows that an occurrence is archived and that the next one is cancelled, but lacks the plans of the skipped ones that follow. It proposed absence for the current occurrence.

**Cause.** The search passes over skipped occurrences without a plan, and must then not take a missing source for the lack of an input. It remembered that only for the last occurrence that it had visited,
which was the cancelled one.

**Fix.** It remembers it for the whole search, and the party waits. The source is archived only once a later occurrence has a plan, which the party then learns.

**Test.** `a_bank_is_not_absent_while_the_plan_of_a_skipped_occurrence_is_unknown`. The simulator's checker now chooses each carried input itself.

**Cost.** None.
