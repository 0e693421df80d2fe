# A workbook with "precision as displayed" was refused as edited

**Found by** a model that tried to break the fixes of the file readers. It was in no release.

**How it showed.** LibreOffice had just calculated the workbook.

**Cause.** The reader compared each saved value with its unrounded operands.

**Fix.** With `fullPrecision="0"`, it compares none, since each cell's result depends on its format.

**Tests.** `a_workbook_that_calculates_with_displayed_values_is_not_compared_with_its_operands`.

**Cost.** An edit of such a workbook is not detected.

**Open.** That covers workbooks with the attribute, as Excel saves them. LibreOffice 7.4 omits it, so the finder's own workbook is still refused: `a_value_that_was_calculated_from_displayed_operands_is_accepted`.
A fix would evaluate a contradicted formula again with each operand rounded to its format. The comparison stays, since it prevents wrong amounts and a control total overrides it.
