# A unit that a cell format only displays was applied again

**Found by** a model testing the clients.

**How it showed.** 2,500,000 in the format `#,##0,` under `Amounts in EUR thousands` was refused with the advice `--scale 1000`, which gave 2,500,000,000.

**Cause.** The commas of a format reduced only the unit in its own text.

**Fix.** The refusal names [both readings](saved-unit-taken-for-displayed.md). An option that applies a plainly stated unit is refused until `--column scale=` confirms it, also with mixed formats or a column of units.
A format with a unit of its own, such as `0.0," Mio."`, divides only that unit.

**Test.** `a_unit_that_the_cell_format_displays_is_not_applied_again`.

**Cost.** A command that passes `--scale 1000` for such a file is refused.
