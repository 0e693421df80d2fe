# Disclosure defaults

## Problem

The protocol hides everything but the result, and a recipient can subtract one result from another.
The first defaults carried a late bank's input forward, which closes the best-known case. Listing every
way in which two reports can differ under those defaults showed five more.

| difference between two reports | what it reveals |
| --- | --- |
| A bank's carried input expires, and the next report runs without it. | that bank's exposures, blurred only by one period of the others' changes |
| A bank first submits to a later occurrence. | the same |
| Two single jobs get equal files, and one bank is absent from one. A deadline that one bank misses suffices, and so does that bank's own policy refusal. | that bank's exposures, exactly |
| One report floors the amounts and one does not. | the sum of the negative positions |
| The lists differ in their groups. | the totals of any k chosen counterparties, so `max_top_count` means nothing |

The third case matters most: a bank cannot protect itself by refusing a job, because the refusal is what
makes it absent. Only the other banks' policies protect it.

## Options for absent banks

| option | result |
| --- | --- |
| Run without the bank and name it as absent. | Leaks as above. It was the first default. |
| Carry inputs forward without an age limit. | No leak after the first report, but a report could rest on arbitrarily old data, and a bank that joins late still leaks. |
| Freeze the set of banks at the first report. | A bank that misses the first hour is out for good, and expiry still needs a rule. |
| Let a bank's client refuse to submit equal amounts twice. | Needs state at the client, and changing one amount by 0.01 defeats it. |
| Fail unless every bank is included. | No leak. A bank that is silent for longer than the maximum age stops the reports. |

For groups, a limit on the group size and a rule that half of the list must stay hidden were considered.
Neither stops a creator who merges the counterparties that it already knows to be large.

## Choice

A series needs every bank unless `--min-banks` says otherwise, and the default policy refuses any job
that needs fewer, has groups, or floors. A missing report is visible and can be repaired; a leak cannot.
The default maximum age is a day, so a bank's patch window or a failed nightly export costs no report.

`cluster up` writes a permissive policy, since a test cluster has to show jobs that finish without a bank.
A creator takes the default of `--min-banks` from its own `client.toml`, so the default job fits the
default policy in both kinds of cluster.

One case remains: two series that get equal files, with one bank stale in only one, differ by that bank's
change. It needs every bank to feed both series, and `docs/operations.md` states it.
