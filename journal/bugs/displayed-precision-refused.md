# A workbook with "precision as displayed" was refused as edited

**Found by** a model that tried to break the fixes of the file readers. It was in no release.

**How it showed.** LibreOffice had just calculated the workbook.

**Cause.** The reader compared each saved value with its unrounded operands.

**Fix.** With `fullPrecision="0"`, it compares none, since each cell's result depends on its format.

**Tests.** `a_workbook_that_calculates_with_displayed_values_is_not_compared_with_its_operands`.

**Cost.** An edit of such a workbook is not detected.

**LibreOffice.** Version 7.4 omits the attribute, so the finder's own workbook was still refused. In a workbook that names LibreOffice as its application, a contradicted formula is now
computed again with each operand rounded to its format, and either result is accepted. Other workbooks keep the exact comparison. Tests: `a_value_that_was_calculated_from_displayed_operands_is_accepted`
and `displayed_operands_explain_no_other_outdated_value`. An edit of such a workbook that leaves every displayed digit unchanged gives the same bytes as that setting, and is not detected.
