# Reading banks' files

## Problem

`1,234` is 1234 in one country and 1.234 in another, and a wrong guess changes an exposure by a factor
of 1,000 with no sign of it in the result.

## Options

| rule | outcome |
| --- | --- |
| Infer the decimal mark from the separator | Rejected: Swiss exports have semicolons and decimal points. |
| Three digits after a mark are thousands, since amounts have 2 decimal places | Rejected: it turns the mistyped `1.234` into 1234. |
| Refuse every such amount | Rejected: it refuses ordinary exports with `1,234` beside `5.25`. |
| Accept it only if another amount of the file proves the mark, and none contradicts it | Chosen. |

Two CSV faults lose data without a parse error, so they have their own checks: a stray quote that
swallows the following rows into an ignored column, and an unquoted `1,234.56` that spills into one.

## Generated variants

111 generated variants of an exposure file and a list gave two findings. A footer line in a list became
a counterparty; a line without the separator is now refused. Exponent forms were refused; they are now
accepted if the mantissa reaches the hundredths. `1.2000E+04` stays refused, because it cannot be told
from the rounded display that a spreadsheet exports.

## Time

Reading and netting 40,000 rows (`print_net_amounts`) took 33 to 53 ms with the standard hash map, at a
load average of 27 on 32 vCPUs. SipHash and cache misses in the map led the profile. With `IndexMap` and
foldhash, and the quote check skipped for records without a quote, it took 19 to 36 ms at a load average
above 100. The changes were not timed separately.
