# An input got another input's signs, unit or currency

**Found by** a model testing the clients.

**How it showed.**

1. With `loan_sign` and `swap_sign` that differ, the swaps got the loans' signs.
2. `loss_sign`, `loss_unit` and `Loss in EUR thousands` did not name the columns `loss_0` and `loss_1`, and so applied to all inputs.
3. `Swaps in EUR` under `Amounts in EUR thousands` was ignored. So were upper-case titles, `Swaps are in`, `Losses`, `Loans in EUR; swaps in USD`, and `swap_currency` beside `swap_amount`.
4. The [previous fix](unit-of-one-input-applied-to-another.md) refused `Gross loans and swaps in EUR thousands`, and equal columns of units that vary by row. Release 0.4.0 read both correctly.

**Causes.** The second column was only checked by the rule for an unassigned one, which accepts either convention. Only a heading could name an input. A title was cut at its first ` in `, needed bare names,
and was dropped if it stated no scale.

**Fix.** Each input is read with its own column of signs or units, and a column that is named after one input is examined only with that one. An input is named by its heading or its name.
`clauses.rs` splits a title wherever a unit or a currency follows some subjects, and the last noun of a phrase is its subject. An input that the file excludes from a general unit refuses it.

**Rejected.** Comparing the two columns row by row, which needs the same second pass and refuses a file that is unambiguous.

**Tests.** `crates/quorate-files/tests/exports/input_subjects.rs`. One earlier case, `loan_unit` = `EUR k` beside `swap_unit` = `EUR`, expected a refusal and now expects the exact amount.

**Cost.** One more pass over the file for each input that takes its own column.

**Follow-up.** A model that tried to break this fix found two regressions in the main report, neither of which was in a release. `debit_credit` beside `credit_exposure` lost its word `credit` and was ignored,
and `market_currency` beside `market_value` was refused. A heading now loses the amounts' words only if the rest names a sign, and a report needs its whole heading before `currency`.
It also found further forms that were ignored: `Loans EUR k`, units before their subjects, a footnote, a row of units, `swap_sign` beside an assigned `sign`, and `short` under `--negative C`.
`no_form_of_a_statement_about_one_input_is_ignored` has them. A title in any other form still counts as one about all inputs.
A third model found that a report then summed USD and JPY under `loan_amount` beside `loan_ccy`, as release 0.4.0 does. A final `amount` is now no part of the name, whereas the `value` of `market_value` is.
