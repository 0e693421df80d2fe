# New checks refused ordinary files

**Found by** a model that tried to break the fixes of the file readers.

**How it showed.** Release 0.4.0 read these files correctly, and the checks that followed it refused them:

| file | cause | fix |
| --- | --- | --- |
| two agreeing columns of signs, and a negated `1,250` | A row that waits for the decimal mark was examined with the sign of its text. | It has the sign that the option gives it. |
| the note `Exposures in USD are converted at the ECB rate` | Every text that introduced a currency counted for all amounts. | The subject of such a sentence states nothing. Another text that continues after its currency yields to the currency of all amounts. |
| `reporting_currency` beside a mixed `denomination` | That column counted as a column of units. | Without a scale, it yields to the currency of all amounts. |
| a list separated by `, ` with short rows and `"Acme, Inc."`, `3M` or an empty name | The space after the first separator counted only before a letter. | Any such space, a quote or an empty previous cell rules out a split. |
| limits beside a mixed `currency`, with `Limits in EUR` or `limit_ccy` | Only their heading could state the currency of the limits. | A title or a column of their own can too. |
| `=MIN((E3),C3)` with an empty E3 | A reference in brackets was computed as 0. | Such a formula is not compared with its saved value. |

**Rejected.** Accepting limits beside a mixed `currency` if nothing else states their currency. A table of limits in several currencies has exactly these columns, and
a limit in yen would then be compared with a total in euros. The refusal names the column and the option, and reaches only the job's creator.

**Tests.** `titles_and_notes.rs`, `further_columns.rs` and `formulas.rs` of the exports.

**Cost.** A list with a mixed `currency` or a `limit_currency` takes one or two more passes.

**Comparison with 0.4.0.** Of 500 newly generated exports, 475 gave the exact total in both releases, and both refused 22. Three are refused for the reasons in
[hidden-signs-and-units.md](hidden-signs-and-units.md): a `denomination` of 1000 and `NULL`, a `factor` of 1.0, 0.0 and 0.01, and a `scale` whose only value with an amount is `M`.
