# A removed party that had been down kept its shares

**Found by** models testing changes of the parties and the operator's tools.

**How it showed.** A party started after its removal, and kept its store for good, in three cases: it had also missed an earlier change, it had missed the rotation of its own key,
or its bank had since been removed and the other parties had restarted.

**Cause.**

- Its roster file had no certificate of the last retirement, so the missed epoch counted as live. The process then [kept its store](accepted-loss-erased-backups.md) until it would have recovered that epoch, which had retired.
- With no key in the latest roster, it fetched the chain with its first key, which gets no proof of the later retirement.
- The part of the chain for a removed key ended at the link that removed it. A chain that was read from a file has no signatures on that link, so the party rejected all of it.

**Fix.** A party without a role in the latest epoch erases every store that is not restored, whatever it has kept before. The process remembers which kept stores were intact, because a later store can take their region of the state file.
It fetches with the key that was valid last. The part for a removed key ends at the last signed link, which includes the proof of the retirement.

**Rejected.** Ending that part at the next signed link would show a removed member the changes after its removal. Keeping the signatures of every removal would make each client verify them at its start.

**Tests.** `end_to_end/removed_parties.rs`, `a_removed_key_gets_no_chain_that_ends_without_signatures`.

**Cost.** After a restart of the parties, a removed client may get no proof of its removal. It is refused all the same.
