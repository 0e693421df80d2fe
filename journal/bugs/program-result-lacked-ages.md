# A program's JSON result lacked the ages of carried inputs

**Found by** a model testing the clients.

**How it showed.** The command line and HTTP named the stale banks, and only Python had `stale_inputs`.

**Cause.** `ProgramResult` had no such field.

**Fix.** It has the one of a report.

**Tests.** The end-to-end test of a series in `list_programs.rs` reads it from a real result. It replaces an expected failure that only built the structure.

**Cost.** None.
