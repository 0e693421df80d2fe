# Fault tests that were loosened between 0.3.0 and 0.4.0

A model listed them by reading the history. Another restored each strict form and ran it. [The earlier list](strict-tests.md) covers 0.2.0.

## Checks that could hide a loss

| loosening | now | outcome |
| --- | --- | --- |
| P2 ignored a bank in every job that ended after its removal began, and any failure of a restatement (`d5b84227`). | Only if no client had seen the job closed, and only a failure that names that bank as missing. | passes |
| A failure was excused by the greatest t of any epoch (`032d00cd`). | By that of the epochs during the job. | passes |
| `chaos` dropped too few copies of an input if a status call failed (`fc8c24db`). | It reports both. Only a job that has ended or expired is excused. | passed one run |
| After a new key, `chaos` took every refusal as an unknown outcome (`bffb9f2f`). | Only after another call with the same input, which [needs `--replace`](../docs/members.md#what-a-change-does). | passed one run |
| The simulator took every error of an added bank as an unknown outcome. | It uses the exit status. | passes |
| Deleted key epochs were checked in the first roster epoch, at the end of a run, and not after any archiving (`885f5919`). | At the first tick of the deleting party in any epoch. The job must be archived, and 2t+1 disks must have had its shares. | passes |

## Time limits

| loosening | now | outcome |
| --- | --- | --- |
| P3 allowed 5 s more near a change, and seeds with changes were untimed (`fc8c24db`, `032d00cd`). | The allowance is deleted. Those seeds are timed against the same changes without faults. | Passes. Against a run without the change, a job takes up to 5.6 times as long, which is an expected failure. A party that fails at the seal adds at most 0.15 s at 4 parties. |
| The least slack of any epoch applied to the whole run (`032d00cd`). | A job has a quorum while each live epoch has one among its own machines. Lasting faults take the slack of each epoch. | passes |
| Lasting partitions became kills in seeds with changes (`032d00cd`). | They stay. The change may wait for the bank until the jobs have ended, and must then complete. A machine that gets a new key is still killed, because its bank's jobs fail by design until it approves. | passes |
| Seeds with changes had no rollbacks (`032d00cd`). | They have them, during the changes. | Three of 100 timed out, because the simulator did not roll back the chain file. It does now, and they pass. |
| Chunked seeds had a fifth of the latency (`90c77aa7`). | Full latency. | Of 52 seeds, only 1,031,250,005 is late, by the known issue of small budgets. |
| Seed 1,000,000,028 had to miss P4 by any time, within two tests whose names claimed success (`f108f251`). | One expected failure, for one job of at most 60 s. Both tests ran the same scenario. | **Still late**, at 52 s: its 12 reports run one after another under a budget of 16 KiB. The commit that slowed it was not searched for. |
| Other expected failures matched a substring, beside any other violation (`0d4b6fc3`). | All other promises must hold, and the delay is bounded. The queue of jobs also runs with dealt randomness. | As known. Seed 1,000,005,343 was fixed earlier. |
| Seed 2722 was replaced (`74a770be`). | It runs again. | Passes, but no longer has two sets: its faults now leave the second with too few inputs. |
| `deadline_hops.rs` lost its four seeds and had no bound (`81af19bf`). | The seeds run without the allowance. A scripted partial upload is added, and both expected failures are bounded. | The seeds pass. The partial upload took 32 times the no-fault time: a [bug](bugs/closing-waits-for-ballot-timer.md), fixed. |

## Real processes

| loosening | now | outcome |
| --- | --- | --- |
| Six overlapping jobs without descriptors became one (`8b956508`). | Both cases run. | passes |
| A resumed upload went from 4 parties to 3 (`9a6944be`). | Both sizes run. | passes |
| The test of a full disk took its expected status from the output (`86c9edc2`). | It requires status 3, which [holds in either order](bugs/refusal-after-proposal.md). | passes |
| `.ci/run` stopped changing the parties in `chaos` (`fc8c24db`). | **Not restored.** A short job that meets the seal misses P3 depending on the interleaving, so the run would fail at random. 26 further simulated runs with changes run instead, half of them dealt. | One run of 60 s at 7 parties, on a loaded host, had one violation: a job of 0.46 s that was due 4 s after a change took 2.05 s. |

## Tests that could fail at random

| test | cause | change |
| --- | --- | --- |
| a full disk | The timeout of 10 s included the start of a party. | It waits for that party first. |
| a killed submission | The kill had to land within 0.8 s, and a later one made the test hang. | The window is 3 s, and a late kill cannot hang it. |
| a file that arrives after its period | It slept 3 s for a period of 2 s. | It waits for the end of the occurrence. |
| a second process that cannot reach the address | The expected message had to arrive within 9 s. | It waits for the connection or the fencing. |
| messages that outlive their sender | One sleep of 20 ms can end before the sender's task has run. | Ten sleeps of 1 ms. |
| datagrams | Two loops had no timeout. | They have one. |
| ports of a local cluster | Only TCP was probed. | UDP too. |

The links file is read on use, and the HTTP server counts samples on the reader's runtime, so those tests have no race. The others on the list
compare a wall-clock limit that is the subject of the test, such as P3 in `chaos` or a freeze of 3 s. They stay as they are.
