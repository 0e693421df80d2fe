# Group bounds

## Problem

Totals are sums modulo p = 2^61-1. A row has the range ±M, with M just below 2^59, and a total outside it is reported as an overflow.
From 3M on, a total can wrap around into the range, and nobody notices.

Release 0.3.0 kept every total below M by refusing groups above 574 / B rows, so a set could not report sectors.
Added banks then broke the argument: the parties assumed the amount limit of the current roster, but clients with an old roster and carried inputs kept
a tenfold one. In `clients_with_an_old_roster_cannot_wrap_a_total_around`, 24 of 115 banks do so for a group of 99 rows. With the checks disabled, the recipient gets 7.0 × 10^14 instead of 2.4 × 10^16.

## Options

| option | verdict |
| --- | --- |
| The client checks each group's net amount against M / B. | Needed, but it does not cover an input that is carried into other groups. |
| The client signs its actual gross amount, or whether that is below a limit, or loads tables only for large amounts. | Rejected: what the parties see would depend on the amounts. |
| The parties derive a carried input's bound from the old and the new table. | It needs no gross limit. Rejected: they would retain and compare both tables for each pair of reports. |
| The client checks the sums by sign, which bound every grouping, in every series. | Rejected: it refuses files that release 0.3.0 accepts. |
| The same against M / B, only with large groups. | The first draft. The limit was three times lower than necessary. |
| The net check against M / B, the sums by sign against 3M / B in a series with large groups, and a signed record of both, which the parties add up. | Chosen. Fresh inputs cannot overflow, and regrouped ones cannot wrap around. |

The record names the program, and the input's terms name the list. Both must match for the net limit to count: a reordered list can have an equal table.
It also names the checked reports, so a table that misstates its size makes its report fail instead of wrapping around.

The draft made clients check all groups after any addition of a bank, which refused files that gave exact results. The check now starts when the bound
of a total exceeds 2M, where the report used to fail in every occurrence.

A client with an old roster would sign limits that are too high for good, and the report would fail. So the status of a slot, which every submission reads,
states the number of slots. The client then fetches the signed chain, since one party's claim must not make it refuse a file.

## Cost

An input to a series is by count about 12 bytes larger, and 46 with large groups. A bank downloads the table of each report with large groups once per amendment.
A set of more than 114 banks with `group_by` has keys that are up to 7 bits wider, because they have room for the highest amount limit.
