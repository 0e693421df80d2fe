# The fault run counted 6 copies of a saved input, and its count slowed the parties

**Found by** the project's fault run, `quorate-bench chaos --seed 880217`. A model read the code and profiled the run.

**How it showed.** One run reported 6 of the 7 needed copies, 0.3 s after the wipe of one of 7 running parties.
Others had jobs at 3.0 to 4.5 times their no-fault time while parties were down or had just restarted.

## The product confirms no input with too few copies

This follows from the code. The history of that run was not kept.

| suspicion | why it cannot occur |
| --- | --- |
| A party signs before its `fsync`. | It signs only if each blob is `Durable`, which follows the sync of the file and of its directory. A restored disk reads the file first. |
| A party counts twice, across a restart or a wipe. | The client ignores a party after its signature, and the harness had verified 7 distinct signers of that receipt. |
| A party signs without the input. | Only if no job of its epoch needs the input any longer, as after its replacement. Its slot had decided it with 2t+1 receipts before. |

A signer can lose its disk before the client has the other signatures. That is one of the t lost disks that the promise allows.

## Two faults of the harness

| cause | fix | test |
| --- | --- | --- |
| It read the list of damaged disks before it read the disks, so a signer that was wiped in between counted as intact and empty. The first repair excused any disk that was wiped in between, even one that never had the input. | Such a wipe counts as a copy only at a signer of the receipt. | `a_wipe_during_the_count_replaces_only_the_copy_of_a_signer`, which fails with either earlier rule |
| For each submission it parsed the whole record log of each party without the bundle, in search of reshared shares. With four parties down, that took 1 to 3 of the host's 10 cores, on the threads of the clients. It also made the first race that wide. | Logs are parsed only while the quorum lacks a copy, so the verdict is the same. | `record_logs_are_parsed_only_while_the_quorum_lacks_a_copy` |

The harness's clients now take 0.4 to 1.0 cores in those phases. After a total restart, the median layer of a bare quorum takes 150 ms, which is its slowest link.
Before, it took 250 to 460 ms, but a build shared those cores. A probe measured 1 ms for a sync, and no event loop stalled.

**Cost.** None for the product.
