# Currencies and dates without lists of words

## Problem

0.5.0 knew 7 headings of a currency and 12 of a date. Under any other, such as `Curr`, yen were added to euros, and the file of an earlier day
passed under `Stichtag`. Each round had added words, and rules for which words cancel others: nine lists only decided whose date a title has.
One such rule took any column of numbers for other amounts, so pandas' index disabled the check of `amount_currency`.

## Options for currencies

| option | outcome |
| --- | --- |
| Add the 24 headings that were reported. | Rejected: the next bank has another. |
| Check a column of codes only if no column is named `currency`. | Rejected: `reporting_currency` EUR beside a mixed `amount_currency` is the reported wrong answer. |
| Exempt headings such as `limit_ccy` and `collateral_ccy`. | Rejected: that is a list of words again, and `book_ccy` was exempted wrongly by one. |
| Check every column in which most rows or most values are currencies. | Chosen. `--column currency=HEADING` or `currency=` settles it. |
| A new option that names the unrelated column. | Rejected: `--column` says the same, and exists in all three interfaces. |

The reader already kept the first 12 values of every other column, so the check needs no pass of its own. The second pass over the file for further
headings is deleted, and so are the separate rules for an unnamed index, `denomination`, `amount_currency`, columns named after the amounts, and a data frame's columns.

A majority of rows was not enough: with 28 currencies in turn, the first 12 have a minority. A majority of the kept values covers that.

## Options for dates

| option | outcome |
| --- | --- |
| Refuse any earlier date. | Rejected: `Stichtag 06.01.2027, Vormonat 31.12.2026` is ordinary, and so is a column of rating dates. |
| Accept if any date matches. | Rejected: 0.5.0 refused `As of 2027-01-05` beside `Printed 2027-01-06`, and this would accept it. |
| Rank the dates by the existing headings of `as_of`, and check the highest rank. Among unlabelled ones, refuse if one is earlier and none matches. | Chosen. It needs none of the nine lists. |
| Read `31 décembre 2026` as any month. | Rejected: `Top 10 exposures 2026` has that form. It stays a known issue. |

A column is evidence only if most rows have its one date, from 2000 on: `1900-01-01` stands for a missing date. A workbook gave the other columns' dates as serial numbers, which hid them.
An unlabelled earlier date beside an unlabelled print date of the job's day passes. Nothing tells that file from one with the previous month's date.

## What is refused now

The crate's tests accepted these, and now need an option. Each equals a wrong file apart from its words.

- `limit_ccy`, `market_currency`, `quote_ccy` or `denomination` with another currency, and business units named `AMD` and `PEN`.
- `FX rates as of` or `Previous exposures as of` an earlier day, if the file has no date of its own.
- `As of 2026-01-01 guarantees are included`, `As of 2027-01-05 vs 2027-01-06`, and a time in an unknown zone that is another day in UTC.

## Smaller decisions

| subject | rejected | chosen |
| --- | --- | --- |
| `NULL` key beside a second key | Treating `NULL` like an empty cell: a short file's only loan without a `collateral_id` may be a sum. | The second key excuses it only if each row is known to have its own value there. |
| `float32` | The shortest decimal turns 1234567936 into 1234568000. The exact value turns 3e10 into 30000001024, and refuses 123.45. | Refusing it if both are amounts and differ. A value that is no multiple of 1/64 is below 2^17, where floats are less than a hundredth apart, and keeps its shortest decimal. |
| `'1001` beside `1001` as groups | Removing the apostrophe: stored lists have such IDs, and their banks' files would stop matching. | Refusing the list. |
| `2.5E7` | Accepting any unsigned exponent: a fixed width gives a rounded `1.2345679E12`. | Accepting it beside one that has its hundredths. |
| `3 rows selected.` | Skipping it: `3 Rivers Inc.` can be a list's fourth ID. | Only `(3 rows)`, with the right count. |
| a bank that joins a program's series | Adding it: the shapes and the approved digest depend on the banks. Storing it in the archive entry: parties vote on those bytes. | Deriving it from the specification and the roster, for the result and the status. |
| a list's cells | Storing the whole file: members would see columns that no job uses. | Rebuilding them from the signed tables, with each row's reports, so a creator cannot show one thing and run another. |

## Results

500 exports of the tests' generator, with the seeds 100,000 to 100,499 and 1 to 40,000 counterparties, give the exact totals in both 0.5.0 and this
reader, with no difference. That generator writes no currencies or dates, so it shows only that the other checks are intact.
150 variants of two inputs gave no wrong total.

A profile of 5,000,000 rows had 11% of a plain file's time in the search for words like `Total`, and 26% of a wide one's. A table of the labels' lengths by first letter now rules
out most cells. These are the medians and ranges of 3 alternating runs of a release build's `input check` on an idle 32-core EPYC. The wide file has 8 columns, two of them with currencies,
so it also gains from the deleted pass. The two changes were not timed separately; the plain file shows the table alone.

| file | 0.5.0 | now |
| --- | --- | --- |
| 40,000 rows, 2 columns | 27.3 ms (25.9-29.9) | 25.4 ms (24.9-27.3) |
| 40,000 rows, 8 columns | 84.3 ms (83.7-87.1) | 54.8 ms (54.4-66.7) |
| 5,000,000 rows, 2 columns | 3.70 s (3.68-3.75) | 3.39 s (3.27-3.41) |
| 5,000,000 rows, 8 columns | 10.2 s (10.1-10.4) | 6.80 s (6.62-7.41) |

## Several days, later days and named currencies

The first rules passed 6 of 24 wrong files and refused 13 of 36 ordinary ones ([review](review-storage-reader.md#the-reader)). Those files were not kept, so the tests of `unknown_words.rs` have each kind again.

| case | evidence in the file | rejected |
| --- | --- | --- |
| an extract of a history table | Three quarters of the counterparties have equally many rows on each of the same days. The 64 with the lowest hashes are sampled, so order and size do not matter. | Any column with the job's day and another: that is `trade_date`. Overlapping sets of IDs: a bank with few counterparties trades with all on each day. A simple majority: two trades on two random days differ half the time. |
| a later day | A column's only date, up to 31 days later, without a time of day, in a file that has the job's day nowhere. | A later title, which is usually the date of printing. **The cost:** a lone `extract_date` of the next morning now needs `--column as_of=`. It equals today's file in a late submission for yesterday. |
| an earlier day beside the job's | The matching column has another time of day than the job, so it is the time of the export. | Trusting the first column, which refuses `period_start,period_end`. |
| `SEK - Swedish Krona` | One code beside a description, one to one in the column. | Any cell that contains a code: `EUR - Rates` and `USD-SOFR` are a book and an index. |
| `As of 1999-12-31` | The label. The years 2000 to 2099 now limit only columns. | |
| `currency` beside a mixed `original_currency` | The manual defines `currency` as that of the amounts. | The same for `reporting_currency`, which every row of a bank has. `amount_currency` is still checked. |
| `limit_ccy` beside `limit` | Its heading is named after another column of numbers, and the amounts have a currency of their own. | The same without that currency: a drawn amount is often in the currency of its limit. |

No rule became redundant. These cases have no evidence, and are limits:

- Some rows of an earlier day, for other counterparties than the current rows, and two constant columns with an earlier day and the job's. Only the headings differ from `last_trade` and `period_start,period_end`.
- `FX rates as of` an earlier day, or one earlier `rating_date`, as the file's only date. Only the words differ from `Acme Bank as of` and `Stichtag`, so they stay refused.
- A formula that reads another workbook, the clock or a macro. Refusing every formula that the reader cannot compute would refuse correct workbooks, whose saved values are what their users see. It now computes sorted lookups, `SUMPRODUCT`, `PRODUCT`, `AVERAGE` and all roundings; other functions stay a known issue.
- A bank that joins a program's series. The result is that of the approved program and names the bank, exactly as a report does until that bank's first input. Adding it would run a program that nobody has approved.

A second reading of the changed tests found 6 refusals of titles and 2 of columns that were deleted with their heuristics. All still held, and have tests again. The model of a dropping change had lost no property.

## What remains

A quarter of the plain file's time is the hash table of the IDs, and the reader uses one core. A title's currency still depends on words such as `amounts in`.
The rule for dates would fit there too: refuse a file whose titles name only other currencies. That would delete most of `stated_currencies.rs`, and refuse `USD swaps desk`.
