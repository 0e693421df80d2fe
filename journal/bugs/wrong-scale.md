# Scales were misread, and `--scale` overrode the unit that a file states

**Found by** models testing the connectors and the exactness of programs.

**How it showed.** The multipliers `1.000` and `-1000` were read as 1000. `--scale 1000` was accepted under the title `in millions`, and for the columns `loan (EUR k)` and
`swap (EUR m)` together. From `--scale 10000` on, excess decimal places were rounded silently.

**Cause.** Multipliers had a parser of their own, which knew neither the decimal mark nor a sign. Any scale option skipped the check of titles and headings. The bound
for floating-point noise applied before the scale.

**Fix.** A multiplier is parsed as a number, with the mark that its column or the amounts prove. Every stated unit is compared with the applied one, and only `--scale 1` dismisses
them. The heading overrides a title, and a text about another subject is ignored once the applied unit is confirmed. A scale is refused if only some columns or cell formats state it.
Noise is measured in currency units.

**Rejected.** Requiring all texts to agree would leave no way to read exposures in thousands beside `Limits in EUR m`.

**Tests.** `a_multiplier_is_a_number_with_the_decimal_mark_of_its_file`, `a_scale_answers_only_the_unit_that_it_applies`, `one_scale_needs_the_same_unit_for_every_column`,
`noise_is_measured_after_scaling`.

**Cost.** `--scale 1,000` is ambiguous. A file whose only statement is about another column cannot be scaled until that text is corrected.
