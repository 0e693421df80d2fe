# Changing the parties in one process

[The manual](../docs/design/epochs.md) has the steps, and [sealing an epoch](roster-seal.md) the model-checked rules behind them.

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

A change waited for the approval of every bank with a needed input, also of one whose lost key it replaced, and so waited for good. A thief of that key had the same veto.
Such a bank now approves with its new key, and only the erasure waits. The new party writes the change to its `roster.toml`, without which that key's client could not start.

`verify` of a receipt or certificate used the parties of the latest epoch. A client that followed a change right after a result wrote a document that did not verify.

The parties refuse a rotated key one register round before they can prove the rotation. On a loaded host `key rotate` then failed, although it had taken effect.

Two reports of too few copies were faults of the checkers. `chaos` searched only the first epoch's directories (82 reports in one run), and now counts bundles and reshared shares in each epoch.
The simulator counted the holders of a bundle among the parties of the epoch that answered, and not of the one that it was uploaded to (seed 625,000,038).

A submission that the seal interrupted after its decision gets its receipt only once its input has moved, and that waited behind the inputs of 30 series. Such an input now moves first.
In `roster-change --counterparties 4000`, with its three changes of the parties, the longest `submission_across_seal` fell from 14.9 s to 4.6 s. Those are single runs of the dev profile on an overloaded host, whose load differed.

## Review

A model-labelled review on real processes made 45 random changes at 4 and 7 parties, with kills, freezes, wiped disks and restored backups at four steps. It also ran rival proposals, a party that missed
three changes, data of 0.3.0 at 4 and 14 parties, inputs of 150,000 rows, and series with late inputs, minimum holders, large groups and inputs by ID across 13 parties. No input or result was lost or wrong. It found three faults:

- A job with a dropped input stayed `running` with exactly 2t+1 parties, in 4 of 4 runs. The first party to fail moved the others to an attempt whose first stage reads no input. On the simulator's default links of 60 to 120 ms, the same case passed.
- `--safe-to-stop` answered for another party, by the index in the client's earlier roster.
- Default policies refused the restatement of an occurrence from before a bank was added.

## Left open

- In one of four runs of `chaos --change-parties --parties 7`, two parties failed within 0.1 s of the seal, and a program of the old epoch stayed at layer 6 until they returned. Two others had joined its committee.
  About 800 simulated runs and 45 on real processes with such faults at the seal did not repeat it.
- Seeds 375,000,009 and 1,062,500,557 exceed the time to resume, because 8 or more reports queue under a budget of 16 KiB. Both pass with a budget of 1 GiB, and the second changes no party.
- A repetition of a submission needs `--replace` after its bank's key has changed.
- Untested: a long history. The random seeds use only the machines of the first roster.
