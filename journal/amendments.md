# Amendments and restatements

## Problem

A counterparty list changes daily. A new list needed a new series, which had no carried inputs, so one silent bank blocked the
report. A wrong file could not be corrected after its occurrence, and the last bank to submit could not replace its file at all.

## Which occurrence has an amendment

These options were compared on paper; only the last was built.

| option | result |
| --- | --- |
| One list of amendments per series, each naming its first occurrence. | Nothing orders an amendment against that occurrence's inputs. A party that lags accepts an input for the old list. |
| One register per occurrence, decided before the job exists. | Safe, but the preparation cannot start until amendments are cut off. |
| A chain per occurrence. The job is prepared at once, and replaced if an amendment is decided. | One more decision per occurrence, before it opens. A mistaken amendment can be corrected for the same occurrence. |

A replaced job has another digest, so it shares no label with its predecessor, and its claims use other register indices. Stored occurrences have
no chain. Deciding one for each at the upgrade would take a round per occurrence, so instead the closing of an amended
occurrence has a suffix, and a closing without one proves an empty chain.

A refusing policy fails the occurrence. Making the bank absent instead would let the creator remove any silent bank from a report by an
amendment, wherever `min_bank_count` allows absence, and subtract the two reports.

## What an amendment discloses

This analysis is model-labelled. [The manual](../docs/threat-model.md#amendments-and-restatements) has the current one.

| to | what |
| --- | --- |
| parties | Nothing about amounts: the map between two lists is public and linear, and is applied locally to shares. |
| parties, and whoever holds a certificate | Each bank's policy, which is in its input's record. |
| nobody but the bank | Which IDs it skipped, and how many. |
| recipients | The amended reports, each of which every included bank's policy accepts. |

What a creator gains beyond a fixed series:

- **Lower ranks.** Removing the reported counterparties shows the next k. One input, skipped or carried, loses at most 1% of
  its rows, so it shows at most k + 1% of them: 600 rows of 40,000 with k = 200. The bound counts rows, not exposure, and the
  largest 1% can hold most of a portfolio. Both limits can apply to one file, which makes 2%. Removals from a carried input now [count toward `max_top_count`](bugs/ranks-beyond-max-top-count.md).
- **Erosion.** A bank that filters its own export by the downloaded list skips nothing, so the list can shrink
  without limit. Such a bank should submit its whole export with `--skip-unknown`.
- **Totals without a stale bank.** A new row omits it, and is marked. Once it submits, the row's change includes its exposure. The creator can also remove a row,
  wait for the bank's next input, and add the row again while the bank is silent; the total then differs from the earlier one by
  that bank's exposure and the others' changes since. This is limited to the 1% that the bank skipped. `max_skipped_percent = 0` excludes it.
- **Other subsets, groups and limits of a set.** A bank that allows them accepts other ones in every period, also over its carried input.
  `allow_regrouping` covers only `group_id`, which the bank sums itself. `max_input_age_seconds` bounds the number of periods.

## What a restatement discloses

The two results differ in one input, so their difference is the correction, exactly, on each row that both have. Entries and exits
bound it on others. A bank that was absent discloses its exposures. Hence the consent.

The other banks are affected too, which is why each must sign a window. A correcting bank that colludes with a recipient can submit large
amounts for k chosen rows, and so read the other banks' totals there. It can do that in any occurrence, but only once per period. Restatements
repeat it over the same inputs, and 200 of them would show all 40,000 totals. So four registers of the occurrence each admit one restatement, which
bounds the rows at 5k. A count at each party would not do: one party can get a definition decided. The totals remain sums over all other banks, of
which the source had at least t+1 fresh ones.
Every member sees each restatement in `job list`.

## Under random faults

Amendments and restatements were added to the simulator and to `chaos` after they were built. About 1,000 seeds, of which a tenth have them, found no wrong result and two faults:

- A client read a definition, an amendment replaced it, and the parties then refused the old list. They now serve every list that the occurrence has had.
- An invariant assumed that a party learns an occurrence's amendments before its closing. The product did not assume it.

The first workload lacked the bank's consent, so every correction was refused and all seeds passed. A test now requires a restatement with a result in each mode.
