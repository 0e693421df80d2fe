# Limits that remain, and whether they must

Each entry has a test that is expected to fail, and a row in the README's known issues. All were found by models that reviewed the
manual and the journal against the promises. "Not attempted" means that no fix was written.

## A corrupted share can expose a secret

`a_corrupted_share_exposes_no_secret` shows the leak with 4 parties: one wrong share shifts the value that its receiver opens, and the
receiver's next share then differs from the others' polynomial by its share of a secret. One party reconstructs the secret from that.

It needs a share that is wrong before its frame's checksum is computed, a sender that knows the error, and more than 2t+1 shares
of the next layer. A fix must make all parties agree on each opened value before they use it. Comparing digests costs a hop per
layer, and decoding with spare shares makes a layer wait for more than 2t+1. **It is a bug; not attempted.**

## A corrupting party fails a job near a bare quorum

A degree-2t opening needs 2t+3 shares to locate one error. With 2t+2 responsive parties, retrying with each party left out in turn would
find the intact 2t+1, but takes up to 2t+2 attempts against a limit of 8. With 2t+1 no fix exists, and the job should wait
instead of failing. **It is a bug; not attempted.** Test: `a_job_finishes_if_one_of_2t_plus_2_parties_corrupts_every_piece`.

## Dealt inputs of release 0.1.0 have no proof

Their clients are gone, so only the parties can check the degree, with a masked hash before layer 0
([the options](sharing-proof.md)). It matters only for shares that a bank crafted under 0.1.0, and ends when those inputs
expire, by default a day after the upgrade. **It is a bug; not attempted.** Test:
`a_stored_header_of_version_1_gives_no_share_of_another_polynomial`.

## More than t identity keys decrypt stored data

A party whose disk is lost gets its shares back from its identity and its peers' stored data, and t+1 shares determine an input.
Anyone with t+1 identities and a disk can do what those parties can, so retained data cannot be protected from them, and P5
promises nothing there. What is avoidable is that the keys may be stolen years apart, and open an old backup: that needs
sealing keys that rotate and are erased, and proactive resharing. **Inherent for retained data; the rest is not attempted.**
Test: `a_stored_input_stays_secret_from_a_thief_of_more_than_t_identity_keys`.

## An altered client can overflow the totals

A bank that alters its client can already make any total wrong, by submitting a false amount within the range. An amount
beyond the range adds only that the wrong total wraps around. A range check by the parties is possible: release 0.1.0 had one,
through inputs of ten times the size. **False amounts are inherent; the check is not attempted.** Test:
`an_amount_beyond_the_limit_gives_no_wrong_report`.

## Rollbacks of too many machines

Two quorums share 4t+2-n parties. If all of those are rolled back together with their state files, then the second quorum is in a state
that it also has in a run in which the first never decided. It must make progress in that run, so it does in this one.
`accept-data-loss` declares the same state. **No fix is possible** without storage that a rollback spares. Test:
`a_job_releases_one_result_after_a_rollback_of_all_machines`.

## By default one missing bank fails a job

A report without a bank, subtracted from a report with it, is that bank's exposure. No policy can both run without any bank and hide each
bank from the recipient. The default chooses privacy, a series carries a late bank's input, and `min_bank_count` chooses otherwise.
**No fix is possible.** Test: `a_job_finishes_without_one_bank_under_the_default_policy`.

## A dealt upload is n-t copies of the input

Only t shares of a degree-t sharing can come from keystreams. The others must be sent, unless the client masks its input with
randomness that the parties have dealt and opened to it, which costs its link t+1 copies in the other direction, but before the deadline.
**It is not inherent, and that design is not attempted.** Test: `an_upload_is_about_one_copy_of_the_input`.

## A very short job that closes at its deadline misses the 3x bound

When the last input is saved, the agreement on it is over before the job counts as due. At a deadline, the agreement on the missing
input starts only then, and takes two more hops. For a job of 0.11 s that makes 3.7 to 4.5 times its no-fault time. The simulator's checker
excludes those hops; `a_short_job_that_closes_at_its_deadline_takes_at_most_three_times_its_no_fault_time` is the strict form.
**Not attempted.**
