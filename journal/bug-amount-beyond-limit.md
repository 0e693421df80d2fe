# An amount beyond the limit gives a wrong report

Found by a model that reviewed the manual against the promises. **Still open.**

## Cause

Since [ring inputs](ring-inputs.md), any field element is an input, and only the bank's own client checks the range. The conversion keeps the low
bits of a total. It takes a client that was altered on purpose, and what the parties see stays independent of the amounts.

## It is more than a false amount

The earlier argument said that a bank gains nothing over false amounts within the range. That is wrong. With 5 banks, of which four hold the
largest amount for one row and nearly nothing for the others:

| the fifth bank's amount for that row | the top row | why no amount in range does that |
| --- | --- | --- |
| -2^53 | another row | It can lower a total by only one limit. |
| -2^59 | that row, with one of two totals that differ by 1 | The total depends on the conversion mask, so two attempts of one job can differ. |

A bank can also place the wrap-around at a threshold of its choice, so that the report has the rows just below that threshold.

## Attempts

Each was run in the cleartext evaluator. The counts are for 11 banks and 40,000 rows, where a report takes 19 rounds and opens 2.85 MB after it is due.

| attempt | rounds, MB | outcome |
| --- | --- | --- |
| Totals of 60 bits, the most that the conversion allows. | 19, 3.12 | Failed. The amount 2^59 gives the right rows, but -2^59 and 2^60-3 still wrap. The test now has all three. |
| The parties compare each amount with both limits, as an integer program. | 91 more, 929 more | It counts the amounts out of range, at 330 times the traffic. It still fails: a comparison is exact only for differences below 2^59. |
| Every input has the bit encoding. | 21, 5.12 | Nothing can overflow, because any bits are an amount of at most 2^50. But report sets, inputs that are carried across an amendment, and filtering first refuse that encoding. |

No check of the totals alone can succeed. They are sums modulo p, so some amount wraps them at any width. If an overflow failed the job, every party would
learn whether the other banks' sum exceeds a threshold that the bank chose.

## What is left to try

The bit encoding is the only affordable fix, and nothing shows it to be impossible. A cheating bank chooses its encoding, so the parties must refuse ring
inputs for every new report. That needs binary circuits for groups, limits and row maps and for filtering first, and a layout without the unread matrices of
release 0.1.0. A dealt upload would take 51 bytes per row instead of 8. That was not built. Integer programs have the same gap.

## Test

`an_amount_beyond_the_limit_gives_no_wrong_report` is expected to fail.
