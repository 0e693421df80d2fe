# The workbook reader stays, and its evaluator goes

## Problem

`table/workbook` had 4,284 lines, most of them not particular to this product: a reader of the file format, and an evaluator that
recomputed formulas to find outdated values.

## The reader: calamine 0.41.0

A probe read what the client needs through calamine's streaming interface: values, style indices, formulas, merged ranges, defined
names and the ranges of tables. No call returns both the style and the formula of a cell, so it opened each file twice. The other column is
`quorate input check` of 0.3.0, which also nets the rows. These are CPU time and peak memory of release builds, at a load average above 80 on 32 vCPUs;
18 MiB is the floor of the method. The first row has three alternating runs, the others one.

| file | calamine | own reader |
| --- | --- | --- |
| 200,000 rows of 5 columns | 0.98 to 1.24 s, 18 MiB | 0.95 to 1.26 s, 76 MiB |
| 52 kB: 1,000 cells share a 12 MiB string | 50 MiB | 44 MiB |
| 43 kB: 900,000 shared strings | 98 MiB | 37 MiB |
| 413 kB that inflate to 400 MiB | **accepted: 3.9 s, 1,603 MiB** | refused: 0.06 s, 95 MiB |
| 7 kB: a table, and one note in row 20,001 and column 2,001 | **1,224 MiB**: a table's range comes only with a dense copy of its sheet | 19 MiB |
| a cell with an `extLst` element | **`UnexpectedNode`** | read |
| XlsxWriter's `=1+2` with the placeholder 0, with and without `fullCalcOnLoad` | **identical output** | the flag is read |

The last row decides: calamine does not expose `calcPr`, so a placeholder beside calculated formulas would be an amount of 0.
By its source, it also omits the ranges of data tables and the mark of a dynamic array.

| option | outcome |
| --- | --- |
| calamine alone | Fails existing tests, and the limit on the uncompressed size. |
| calamine behind a first pass for the size, `calcPr`, tables and arrays | Not built. That pass is `package.rs`, `xml.rs` and a walk over the cells, so it would save only the 200 or so lines that decode cells and styles. Each sheet would be parsed three times, and `extLst` would still fail. |
| The own reader | Chosen. Try calamine again once it exposes `calcPr` and table ranges, and skips unknown elements. |

## The evaluator

It knew about 40 of a spreadsheet's 500 functions. Each difference from a real spreadsheet refused a correct file, and twice
it confirmed a placeholder as an amount. An outdated value behind any other function still passed, so users could not rely on it.

Now a cell has its saved value, and only the file's own statements refuse it. That removes 1,779 lines in six files, the second pass over the
sheet, and the copy in memory of every sheet that a formula reads.

| file | 0.3.0 | now |
| --- | --- | --- |
| a library's placeholder: 0, or no value | refused | refused |
| a library's caller supplied a value | refused for an unknown function, or if the operands gave another | accepted |
| a library's caller supplied 0 | accepted if the operands gave 0 | refused: the cell is that of a placeholder |
| a program edited a workbook and asks for a recalculation | refused for an unknown function, or if the operands gave another | refused |
| a program edited a workbook and asks for none | refused for known functions | accepted; `--expect-total` catches an outdated amount |

`fullCalcOnLoad` alone does not separate the second row from the fourth, since XlsxWriter and openpyxl set it in every file. They also write
the constant `calcId` 124519, which does. Accepting both would submit values that the file itself calls outdated, and refusing both would
refuse every formula that XlsxWriter's callers have given a value.

LibreOffice 7.4 keeps XlsxWriter's zeros when it saves a file again, but calculates `TODAY()`. Taking any nonzero formula of the sheet as proof of
a calculation therefore read such amounts as 0. The proof must now be in the column of the amounts, or be a control total.

Formulas are still parsed for their references, because a sum over other rows is evidence of a subtotal.

A narrower evaluator that only refuses has since [returned](bugs/outdated-lookups-accepted.md).
