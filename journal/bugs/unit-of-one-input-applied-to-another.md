# One input's unit or sign was applied to another input of a program

**Found by** a model testing the clients.

**How it showed.** With `loan_unit` = `EUR m`, the title `Loans in EUR m` or the row `,EUR m,EUR`, the recommended option multiplied the swaps too. `--column sign=loan_sign` negated them.

**Cause.** Only a heading or a cell format counted as the statement of one column. Every title and column counted as one about the whole table.

**Fix.** A title, a cell above the header or a column that names the amounts is their own statement. No other title overrides it, and a file in which only some inputs have one is refused. So is an assigned column of signs that is named after one input, unless the others have one that agrees. Applying the option to only that input was rejected, since it would change silently what the manual says of it.

**Tests.** `the_unit_or_sign_of_one_input_is_not_applied_to_another`.

**Cost.** A file with a general title without a word such as `amounts`, and a column of units for only one input, is refused.

**Follow-up.** A model that tried to break the fix found `loan_sign` beside `loan_amount`, `loans_unit`, `Loan amounts in ...` and `,thousands,units`. Names are now compared in the singular and without words such as `amount`, and a row of units needs no currency.

That follow-up took any other column of the file for an input. A column `counterparty` then narrowed `Counterparty exposures in EUR thousands`, which gave a silent misread in a report, and an input
`exposure` had no name at all. Another model found both. The reader now knows the headings of the program's inputs, and `subjects.rs` alone decides which of them a text names.
`a_column_of_text_does_not_narrow_a_title_about_all_amounts` shows the misread.
