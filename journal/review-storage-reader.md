# Review of segments, result links, the inventory and the reader

The review was model-labelled, by a reader who wrote none of that code. It looked for lost data and wrong answers in a development build of 0.6.0.

## Storage and the inventory

Reading `storage/`, `content/`, `inventory.rs` and `directory/needs.rs` found no loss, and neither did these runs. Each ran once, on a small cluster.

| run | size | outcome |
| --- | --- | --- |
| Backups of all running parties under load, entry by entry in random orders over 12 s, with `cp -r`, `rsync -S`, `rsync -H` and `tar -S`. All restore them and accept the loss. | 4 rounds, 56 results, 17 open jobs | Every earlier result and saved input was there. |
| Wipes, restores, corruption, disk errors and total restarts | 150 s, 5 changes of the parties, 80 results | passed |
| Power losses on ext4 images | 129 losses, 357 submissions, 38 of them late | passed |
| The shortest delays of archiving and retention | 30 jobs, 2 changes | passed |
| Dealt randomness with changes of the parties | 209 submissions, 36 of them late | passed |
| Added, removed and rekeyed banks beside wipes | 3 additions, 5 amendments, 6 restatements | passed |
| Data of 0.5.0, then an upgrade, a restore, a change and a wipe | carried and expired inputs with PRSS; 16 shapes of dealt jobs | All results were equal. The dealt run's final `audit verify` got a wrong path from its script, and so checked nothing. |
| Full volumes during 24 submissions, then a kill of all parties | 10 saved, 14 with exit status 3 | All 8 jobs were right once there was space. |
| Replaced, cancelled and archived inputs in a segment that an open job keeps, then rolling wipes by `--safe-to-stop` | 20 blobs per party | No file had their bytes afterwards. |

A party that was killed during those deletions kept 14 of the 20 blobs. That is the [documented pin](../docs/design/retention.md#deletion) until the latest deadline of its open jobs, here two hours.
The power-loss model that intercepts system calls lacks `link`, and so fails on this release. `an_archived_result_is_restored_from_its_links` now restores a real link at real processes.

Two suspicions were wrong:

- *A sweep while a header's shares are unknown.* It deletes only blobs that a release has marked as inputs. Shares get that mark only through a known header, and a start clears it.
- *A superseded job releases its needs twice.* Only a job in memory can be superseded, so a second removal before it opens again is its deletion.

Not tried: hard-linked backups (`cp -al`), which now share the holes of later deletions, and file systems without holes, on which a start does not repeat an interrupted overwrite.

## The committed layer of seed 140625004

Three parties had committed layer 5. One disk was then restored, and all restarted. Two parties reported a stored result, and the third layer 0, which the client takes as proof that no quorum has stored more.
Later commits give that seed another schedule, so a scenario now has the case.

Discounting t answers in the client would leave nearly every status of a running job without `has_quorum`. A stored mark of the damage would miss a snapshot that is lost while the log is intact.
So for any job that was due before its start, a party reports unknown progress until it has heard 2t peers, and then the most that any of them has stored. One of them has kept each commit.

## The reader

60 files went through `input check` of 0.5.0 and of this release: 36 ordinary ones and 24 with another day or currency. 0.5.0 accepted all ordinary ones, and this release refused 22.

| finding | fix |
| --- | --- |
| `Positions as of` a later day was accepted, and so was an earlier day above `FX rates as of` the job's. 0.5.0 refused the first. | The first labelled date must match. |
| A column `as_of_time` with only `17:00` outranked every date, so an earlier day passed. | A time of day has no rank. |
| `Regulation 575/2013 of 26 June 2013`, a template's date and the bank code `20041111` refused a file. | An unlabelled date counts only in the 400 days before the job, which include the previous annual report. |
| The product `BND` beside `LOAN`, and the branch `MAD`, counted as mixed currencies. | One rare code among other values is a coincidence. |
| A mixed `collateral_ccy` was refused beside `exposure_currency`, which does show the currency of the amounts. | Such a column excuses a mix under an unknown heading. One other currency in all rows is still refused: it may be the reporting currency. |

The other changed test cases are justified, because each equals a wrong file apart from its words: `FX rates as of` an earlier day, `limit_ccy` or `amount_currency` beside `currency`, and a column with one earlier rating date.
Such files are 13 of the 36. The most common will be `currency` beside a mixed `original_currency`, which the changelog's upgrade step covers.
Six of the 24 wrong files pass. Four are a known issue, one is `As of 1999-12-31`, and one has `exposure_eur` beside a `reporting_currency` of USD, where the heading decides.
