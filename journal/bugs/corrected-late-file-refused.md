# The repetition of a late correction was refused

**Found by** a model that compared late submissions with a model of the rules.

**How it showed.** `--replace --carry-if-late` had saved a correction of a closed occurrence. The same file without `--replace`, as for `--proof`, exited 1 with "other amounts".

**Cause.** The client refused at the first closed slot with other amounts for that period, although a later slot had replaced them.

**Fix.** It keeps that refusal and reads the later slots. The last one with an input for that period decides, and an empty slot gets no input.

**Test.** `a_late_correction_is_repeated_without_a_replacement`.

**Cost.** Such a refusal reads one more definition and slot.
