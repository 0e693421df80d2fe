# Audit evidence for files and rows

## Problem

A receipt named a bundle of masked values, and a certificate named a plan. Neither covered a bank's file or a report's rows, so an auditor could not connect the two.
The options below were compared on paper.

## The file of an input

| option | why not |
| --- | --- |
| Open the amounts tag. | Its key is the bank's identity secret, and its hash has 128 bits, so a bank could find two openings in 2^64 steps. |
| An unkeyed hash of the file. | Every party could test guesses, and see that two hours have the same file. |
| Reveal the mask seed, and rebuild the bundle. | It alone would bind the shares. But the seed is deleted after the upload, and a verifier would need the list, the program and the input encoding of that release. |
| Commit to the values in list order. | It would accept a reformatted file. But each proof would need the whole list, and would depend on how a later release reads that file. |
| Commit to the file's bytes and the reading options, under a key per input. | Chosen. It adds 35 bytes to a record, and verification is one hash. |

The key is derived from the identity secret, so a repeated command writes the same proof, and the client keeps no state. The opening is not part of every receipt, because
banks hand receipts to the risk desk, and a small file can be guessed.

## The rows of a period

| option | why not |
| --- | --- |
| The parties sign the rows. | They must not see them. |
| The parties sign their result shares, and the export has 2t+1 of them. | This would prove the rows without trust in the recipient. It costs a signature per share at each release and 2t+1 times the size, and the verifier would need the table and the decoder of each report. It is the next step if recipients are not trusted. |
| A directory with one file per result, and a signed index. | A month of 30 hourly jobs is 22,000 files, and HTTP would need an archive format. |
| One signature at the end of one file. | A single report could not be shown without all others. |
| One file whose lines are each signed, with the digest of the previous line. | Chosen. Writing and verifying need memory for one batch of 16 jobs and one line. |

An export states that a job has no result only for a final cause or the job's state at a quorum. A timeout ends it, because a signed absence would turn ignorance into evidence.
