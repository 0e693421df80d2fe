# Lagging parties deleted key epochs that finished jobs use

**Found by** a model testing the core with recorded histories.

**Symptom.** Four of 11 parties returned from a partition on slow links. Afterwards 11 to 15 of 60 released results failed at all
parties with `key epoch ... was deleted`. No disk was damaged.

**Cause.** An epoch was deleted when t+1 parties *knew of no job* that used it. The returning parties read the logs in order, so they had
the epochs for over a minute before the archive entries that name them. Their tombstone then spread to the parties that knew better.

**Fix.** Deletion needs a proof that holds for any lag: [retirement and 2t+1 reports](../../docs/design/registers.md#retiring-key-epochs). A report
is the first phase of Paxos for all closings at once, including those of jobs that do not exist yet. The uses are read from the registers
and not from the jobs in memory, because a closing can arrive before its job's definition.

| option | why not |
| --- | --- |
| 2t+1 parties that know no use | A closing that is still undecided, or not yet proposed, [can name the epoch](closing-with-deleted-key-epoch.md). |
| Keep every epoch that an open job might name. | One job with a long deadline keeps all epochs, and a party may not know the job. |
| Acceptors refuse a retired epoch. | Paxos can force an accepted value on every later ballot. The refusal then needs an abort protocol, or the register hangs. |
| A single lower bound in place of a set | A job that is open across a rotation loses its preparation, or holds all later epochs. |

The chosen rule restricts only values that a party is free to choose, so agreement and progress of the registers are unchanged.

**Model.** The register model calls the production voting rules, with a rival proposal. It finds no decision with a
deleted epoch for three parties with a classic ballot, three with a lost disk, and four without either. It finds one as soon as fewer than a quorum report,
a party reports after a vote for another value, votes or sync answers omit the retirement, or a report of an earlier incarnation counts.

**Tests.** `key_epochs::parties_that_know_an_epoch_but_not_its_job_do_not_delete_it` drops every register message about the job to t+1
parties, so it does not depend on the speed of the catch-up. `epoch_is_deleted_with_its_last_job_by_a_bare_quorum` and
`register::tests::retirement_model` cover the rest.

**Cost.** Each register message has 6 more bytes, and 5 per older epoch that an open job is prepared with. There is one new record,
written once per rotation. An epoch is deleted only while 2t+1 parties can write. Tombstones are unchanged.
