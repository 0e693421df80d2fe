# Changing the parties in one process

[The manual](../docs/epochs.md) has the steps, and [sealing an epoch](roster-seal.md) the model-checked rules behind them.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| How do two epochs run? | A sans-IO `Host` with one `Party` and store for each. | A supervisor with a process per epoch needs two ports and two budgets, and the simulator cannot test it. One `Party` with two rosters puts an epoch into every index. |
| What seals? | A register of its own, after the chain's register has decided the change. | One register for both: a minority that accepts a change of the parties would be sealed, although a change of the members can still win. |
| When is the change decided? | Once 2t'+1 new parties have copied the log. | At the last approval: a wrong address would stop the cluster for good, and the pause would grow with the history. |
| What is handed over? | A verbatim copy of the decisions of plans and approvals, with the removals. | A summary per job is a second format, and a second derivation of series, amendments and carried inputs. |
| How is the copy agreed? | 2t+1 reports have its digest. Sealed parties keep exchanging decisions and start no removal, so their logs converge. | The union of 2t+1 logs transfers the history 2t+1 times, and lets one party add a decision. The catch-up's XOR digest lets a source forge a log. |
| Whom do clients ask? | Only the latest epoch, which relays the progress of the old epoch's jobs. | Asking both keeps two sets of connections, and makes the retirement wait for clients. |
| How does a submission avoid a sealed epoch? | A flag in the heartbeats. | A quorum read before each upload adds a round trip to every job. |
| Who enforces consent before the decision? | Each old party, by the bank's signed approval. | The standing consent in a client's file is unknown to the parties. |

In the simulator, the reports follow the decision within 1 s, and the new PRSS keys follow the reports within another.

## Found on the way

The key setup ordered its contributions by member, and read them by party. The orders differ only once a party has left and returned.

A sealed party that restarts is synced a moment before it reports again. In between, it told a client with an old roster that a job of the next epoch did not exist.

## Left open

`DirectoryConfig::allows_party_changes` is false outside the simulator until these are closed, and the handover and the resharing are reviewed.
The seeds from 125,000,000 after the first of each kind change the parties. Of 320 such seeds, none had a wrong result or a leak.

- 18 seeds stall with a link that stays cut. A third party sees enough ready parties and seals, while the two ends lack reports or dealings. The handover needs
  end-to-end authenticated and encrypted relays, also for parties that have not started. `a_cut_link_within_a_bare_quorum_only_delays_a_change` shows it.
- A restatement of a finished occurrence is refused during a change (seeds 125,000,087 and 125,000,157), and an occurrence ends 57 s late (375,000,009). The refusal probably comes from the client: the new parties report the occurrence as running until its result has moved. The delay is not diagnosed.
- With the refusal disabled, real processes add, remove, rekey and re-add a party through `cluster change`, and keep their inputs and results. No committed test does that.
- An inherited program is decoded under the new parameters. One that they do not permit fails, although the old epoch may have its result.
- No option drops the input of a bank that does not approve. The change waits, or removes that bank.
- A repetition of a submission needs `--replace` after its bank's key has changed.
- Untested: a long history, and in the simulator a machine that the first roster lacks.
