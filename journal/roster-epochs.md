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
| How do messages pass a cut link? | A mesh of all old and new parties with distance vectors, HPKE, and the replay window of forwarded frames. | The epochs' own routers: a party that has not started has none, two rosters may share no member, and 200 nodes exceed a `PartySet`. Without relays, 18 of 320 seeds stalled. |
| What if the new parties never come? | The decision requires that they reach each other and can write, and clients learn it only at the seal. | Abandoning a signed link forks the chain. Signing only after the nonces needs stores for competing proposals, and moves the irrevocable step by just one register round. |
| How does a cut-off party stop serving a replaced key? | The roster version in the heartbeats, at most 2 s old. | Evidence newer than the request adds a round trip to each read of a finished result. |
| Who enforces consent before the decision? | Each old party, by the bank's signed approval. | The standing consent in a client's file is unknown to the parties. |

In the simulator, the reports follow the decision within 1 s, and the new PRSS keys follow the reports within another.

## Found on the way

The key setup ordered its contributions by member, and read them by party. The orders differ only once a party has left and returned.

A sealed party that restarts is synced a moment before it reports again. In between, it told a client with an old roster that a job of the next epoch did not exist.

A sealed party ignores a proposal, but the directory recorded it as probable and served the job's requests again. A pending cancellation then kept the event loop busy for good (seed 125,000,002).

The new parties reported a finished occurrence as running until its result had moved, so the client refused to restate it (seeds 125,000,087 and 125,000,157).

An inherited plan was checked against the new threshold, so a finished job with t+2 inputs would have failed after t rose.

New parties dial the old ones, so their copy of the log proved nothing about their own addresses.

## Left open

- Seed 375,000,009 had an occurrence end 57 s after it was due. No handover step was slow: under its budget of 16 KiB, the old epoch ran eight reports one after another, at about 6 s each. Without the changes it ends at 67 s instead of 71 s, and passes the check, probably because its status then shows progress more regularly.
- Seed 625,000,038 reports a saved input with two durable copies. It had three when it was first reported, and one holder lost its volume before the second report, after the seal. The checker may be wrong.
- No option drops the input of a bank that does not approve. The change waits, or removes that bank.
- A repetition of a submission needs `--replace` after its bank's key has changed.
- Untested: a long history. The random seeds use only the machines of the first roster.
