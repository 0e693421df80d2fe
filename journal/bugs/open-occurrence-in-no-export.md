# The result of an occurrence that was open during an export was in no export

**Found by** a model testing the operator's tools.

**How it showed.** The first export had `no_result` for it, and the adjacent one had no line.

**Cause.** The [earlier fix](late-creation-in-no-export.md) added only the jobs whose creation could be late, to spare the parties decoding every archive entry.

**Fix.** An export has every job that opened earlier and ended in its period. The index of the archive keeps the end times.

**Test.** `an_occurrence_that_is_open_during_an_export_is_in_the_next_one`.

**Cost.** Any occurrence that spans the boundary is in both exports. 8 bytes of memory per archived job.
