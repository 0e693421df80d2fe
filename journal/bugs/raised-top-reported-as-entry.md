# A raised `top` was reported as entries

**Found by** a model testing suspected bugs.

**How it showed.** One amendment raised `--top` and set `--min-holders`. With equal inputs, `--changes` called the further rows `entry`, with the cause `amended_ranking`.

**Cause.** A changed rule explained every row of only one report, before its rank was compared with the other `top`.

**Fix.** A rank beyond the other report's `top` takes precedence, if that report is full.

**Rejected.** Two causes per row would change the format.

**Test.** `a_raised_top_adds_rows_also_with_another_minimum_of_holders`. **Cost.** None.
