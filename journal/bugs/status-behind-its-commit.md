# A status was behind its own commit, and a restatement believed it

**Found by** the project's fault run, `quorate-bench chaos --seed 880217`. A model isolated the causes.

**How it showed.** During a split of the network, `job restate` refused an occurrence as not finished, although its result had been fetched.
After a storage outage, a status had layer 0 and committed layer 12.

**Causes.**

1. A result can be fetched one hop before the parties know that it is committed. A cut extends that time, and the status then has no `has_quorum`.
   The restatement refused on any state but `finished`.
2. The stored progress of a set was the lowest layer of all its reports, and its committed layer that of the unfinished ones. Once a short report had finished, a status
   counted as conclusive although a longer one had a stored result.
3. A party remembers the committed layer, but took the layer from the latest reports. Those say 0 while restarted holders cannot read their snapshots.

**Fix.** The restatement waits for a conclusive status. A stored result ranks above every layer. With PRSS, the layer is at least the committed one.

**Rejected.** The same minimum with dealt randomness, where a job that has lost its shares does start again, and the status should show that.

**Tests.** `scenarios/stalls/unknown_commits.rs`. Its status has the layers of the fault run, but no `has_quorum`, which that one had.
The second cause was found by reading. The test has a set with a short and a long report, but passes without that fix too.

**Cost.** Below quorum, the restatement of an unfinished occurrence times out and is not refused.

**Follow-up.** Below quorum, the waiting restatement then reported that no party had answered, since its last repetition had no time left. It now has the count of the previous one: `a_restatement_below_quorum_does_not_say_that_no_party_has_answered`.
With a timeout of a few seconds the count was still 0, because earlier requests had used it up. One request now reads the status from the start, and its error comes first: `a_restatement_below_quorum_counts_the_answers_with_any_timeout`.
