# A late file displaced the input of a later period

**Found by** a model testing inputs and votes.

**How it showed.** A bank's timely input closed occurrence 2 while its late file for occurrence 1 was still being uploaded. Both commands exited 0, and occurrence 3 carried the older amounts.

**Cause.** After an upload was refused as closed, the client went on to the next occurrence without comparing periods again. The parties never compared them.

**Fix.** A party votes for a late input only after comparing it with the input that it would replace: the last one of the slot, or else the one that the occurrence would carry. It answers `Busy` while
that is undecided. Both are functions of decided registers, so all parties agree, and no rule of the registers changes. The client also checks the slot that it has read again.

**Rejected.** A check in the client alone leaves a window between its read and its proposal. Choosing the newest input when carrying would confirm a file that no report uses.

**Tests.** `scenarios/series/late_inputs/order.rs` suspends the late submission after each round trip, and sends an older input past the client.

**Cost.** A late input waits for the plan of the previous occurrence, and not only for its closing.
