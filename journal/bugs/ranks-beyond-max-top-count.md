# Omitted counterparties showed ranks beyond `max_top_count`

**Found by** the model-labelled analysis of [amendments](../amendments.md#what-an-amendment-discloses).

**How it showed.** Under the default policy, a creator with `--top 1000` could remove the 400 largest of 40,000 counterparties, and receive ranks 401 to 1,400.
A carried input allowed that removal, and so did a file with `--skip-unknown`.

**Cause.** `max_top_count` bounded the rows of one report, and the two percentages bounded the omissions. Nothing bounded their sum.

**Fix.** With k rows and r counterparties removed from a carried input, a report reaches rank k+r of that input, which must not exceed `max_top_count`. The input's terms
state that as `max_rank`, which the parties enforce. So one input shows at most `max_top_count` ranks, whatever happens while its bank is silent.
A policy that lets the creator choose rows anyway is exempt. So are the inputs of release 0.2.0: parties check a decided plan again after a restart, and a
stricter rule could fail a finished job.

**Tried.** The first fix also counted skipped IDs, and reserved a limit for them in every input. [That broke two promises](rank-bound-refuses-valid-jobs.md).

**Tests.** `scenarios/amendment_disclosure.rs`.

**Cost.** A new variant in the encoding of the terms. With a report of exactly `max_top_count` rows, a removal fails the occurrence until every bank has submitted.

## Successive inputs have no such bound

A creator that removes the reported rows sees further ones once the banks submit again: up to `max_skipped_percent` more if they submit whole exports, and without
limit if they filter by the list. `banks_that_filter_their_exports_by_the_list_disclose_only_max_top_count_rows` is an expected failure. **No fix keeps the other promises.**

Take k = `max_top_count`, and an amendment that removes one reported counterparty. The manual promises that the banks can submit to it, with a filtered file or with
`--skip-unknown`, that their submissions end any refusal by a carried input, and that the report has the k largest totals of its list. That report contains a k+1st
counterparty. Any fix must therefore refuse a job or a file that is promised to work, or release fewer rows.

These refusals were worked through:

| rule | why it fails |
| --- | --- |
| Refuse only the removal of reported rows. | Neither the banks nor the parties know them, and a refusal would tell them. |
| Bound the removals since the first list, or sum them over all amendments. | It stops an hourly series after 800 ordinary removals, and bounds nothing: a creator that starts with a short list and only adds rows also sees new ones each time (`added_counterparties_enter_the_report_of_new_inputs`). |
| Bound additions too. | A series could then never follow the banks' books beyond 800 changes. A new series or job with another list shows the same rows, and so do amounts that change. |

**A bound in the bank's client** would have to remember more than a series, because the creator needs no amendment. Under the default policy it can create one job over the
list and another over the list without the reported rows, and each has at most `max_top_count` rows (`a_second_job_without_the_reported_rows_shows_further_ones`).
To the bank, that second job equals an ordinary one over a list that has lost k counterparties, since it does not know the reported rows. So the client either refuses every
list that lacks a counterparty of any earlier list, or accepts that job. With a tolerance of r rows in total, the creator sees k+r rows, and the consortium can never again remove one.
With r = 0, a creator still learns further rows by starting from a short list and adding to it. Only one fixed list for all time bounds the rows, which removes amendments.

**One bank's change.** Two exact totals whose other terms are equal differ by that bank's change, whatever protocol computed them. Only a result other than the
requested one, by rounding or noise, can hide it.
