# The dashboard misattributed inputs, corrections and reports

**Found by** a model testing the dashboard in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A saved late input looked missed, and its bank was not awaited. | The page ignored `expiring_inputs`, and took every stale bank for settled. | It shows late inputs, and an open occurrence awaits their banks. |
| After a change of the members, an incomplete job had only full dots. | The dots were the banks at the sign-in. | They are the banks of the job's status. |
| A restatement without an input was shown as a correction, and as missed by other banks. | Its state and its bank were not read. | It is pending until it finishes, and is an own input of only its bank. |
| A link switched to a set's first report. | Links named only the job. | They name the report, and a job without that report says so. |
| The changes were cut off below 1,000 px. | Eight columns shared one line. | Headings and cells share a grid of two or four lines. |
| The age of a carried input, and an input to a closed job, were missing. | They were not rendered. | The details have the ages and the submitters, and a bank sees its five newest single jobs. |
| A brief failure at a reload deleted the token. | Every error counted as a refusal. | Only a refusal does, and the page tries again. |

A chart in the order of utilization now names its values, a cancelled set has no menu, a token with other than ASCII characters is called invalid, and an export keeps the focus.

**Rejected.** Reading the members again would give earlier jobs the wrong banks.

**Tests.** `python/tests/test_dashboard_accuracy.py`. **Cost.** One request per restatement in a bank's own inputs.
