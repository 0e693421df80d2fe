# The manual's exceptions to the promises

A model-labelled list of release 0.2.0 had 55 exceptions. This page classes those that neither the customer's promises nor the
design's assumptions grant. It comes from reading; [the open limits](open-limits.md) have the tests.

| exception | class | why |
| --- | --- | --- |
| Disks honour `fsync`; clients and recipients have sound memory; at most t clocks are wrong. | precondition | Nothing is durable, read correctly or timed without them. |
| A fault passes the check with probability 2^-48. | precondition | Every short check has such a bound. |
| The quorum is connected, and n-2t disks are intact for a recovery. | precondition | Otherwise no one can know what was decided. |
| Operators keep `identity.key`, never restore `party.state`, and never bootstrap twice. | precondition | Each is a lost identity or an undetected rollback. |
| Damaged disks count toward the limit of rollbacks; `accept-data-loss` loses data. | precondition | Both remove a party from the intersection of two quorums. |
| An input that no responsive party holds, or fewer than t+1 with dealt randomness, makes its job wait. | precondition | The data is not there. The status now names it. |
| Deadlines run below quorum; a job needs t+2 inputs, and by default all. | precondition | A later or smaller job would be another report, which discloses more. |
| Results, relaxed policies, approved programs and metadata disclose what they state. | precondition | The output is the purpose of the job. |
| Side channels, swap, denial of service by a member, a stolen token, quantum computers, no external audit. | precondition | They concern the host, or parties that do not follow the protocol. |
| An incompatible release needs a joint upgrade. | precondition | Parties must compile equal stages. |
| A certificate does not cover the rows. | precondition | The parties never see them. |
| A client's clock dated its input. | bug, fixed | |
| A lost archived result timed out. | bug, fixed | |
| A due job waited on a timer for slow dealers; `cluster status` hid a party that recovers its randomness. | bug, fixed | |
| `--safe-to-stop` kept failing under submissions. | bug, fixed | It is still no lock. |
| A file's flaw can pass; amounts are checked only by their bank's client. | bug, open in part | Some flaws leave no trace in the file. |
| Corrupted memory can expose a secret, fail a job, or get the wrong party named. | bug, open | The last has no test. |
| A missed deadline adds hops to the 3x bound. | bug, open | |
| The fault test has a floor of 450 ms for its references, and allows 5 s of recovery. | bug of the test, open | The strict forms have not been run. |
| Memory beyond the budget: programs, uploads, tombstones. | bug, open | Only programs have a test. |
| A total restart before the first commit repeats the preparation. | precondition | No layer was committed. |
| Inputs of 0.1.0 have no proof; t+1 identities open old backups. | bug, open | |
| Rollbacks of memory beyond the limit can reuse a mask; a bank's identity can test a guess of its input. | not examined | |
| One run of 100 machines gave no result. | bug, open | It is not reproduced. |

The list also had 26 contradictions between documents. Those about the repair of finished jobs' inputs and the status of a recovering party
ended with their bugs. The others have not been resolved.
