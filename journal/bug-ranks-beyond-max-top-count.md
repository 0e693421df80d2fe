# Omitted counterparties showed ranks beyond `max_top_count`

**Found by** the model-labelled analysis of [amendments](amendments.md#what-an-amendment-discloses).

**How it showed.** Under the default policy, a creator with `--top 1000` could remove the 400 largest of 40,000 counterparties, and receive ranks 401 to 1,400.
A carried input allowed that removal, and so did a file with `--skip-unknown`.

**Cause.** `max_top_count` bounded the rows of one report, and the two percentages bounded the omissions. Nothing bounded their sum.

**Fix.** With k rows and r omitted counterparties, a report reaches rank k+r, which must not exceed `max_top_count`. The number of skipped IDs is secret, so they get a
public limit: half of the rows that the report leaves, within the percentage. The input's terms state the rest as `max_rank`, which the parties enforce.
A policy that lets the creator choose rows anyway is exempt. So are the inputs of release 0.2.0: parties check a decided plan again after a restart, and a
stricter rule could fail a finished job.

**Tests.** `scenarios/amendment_disclosure.rs`.

**Cost.** A new variant in the encoding of the terms. With `--top 200` and 40,000 rows, a bank can skip 400 IDs instead of 404, and a carried input allows
rank 600. With a report of exactly `max_top_count` rows, no ID can be skipped, and a removal fails the occurrence until every bank has submitted.

## Still open

- **Erosion.** A bank that filters its export by each occurrence's list skips nothing and carries nothing, so the creator can remove the reported rows every
  period. The file then has no trace of the omission. Bounding the list against the series' first one would stop every series after 1% of ordinary turnover,
  and only the bank can tell turnover from probing, from its whole export. That is the check of `--skip-unknown`. The test is an expected failure.
- **One bank's change.** Two exact totals whose other terms are equal differ by that bank's change, whatever protocol computed them. Only a result other than the
  requested one, by rounding or noise, can hide it.
