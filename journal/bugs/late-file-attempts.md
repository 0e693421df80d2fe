# Refused, repeated and old late files delayed amendments or timed out

**Found by** a model testing the life of a series, and one following up suspicions.

**How it showed.** A late file that was refused made the next occurrence final, so the revert of a wrong list missed it. A repeated `--replace --carry-if-late` saved a late copy of a timely input, with the same effect,
and timed out at the limit of 16 inputs. A bank without a party took 1 s for each closed occurrence, so a timeout ended every repetition.

**Cause.** Reading a slot ended the occurrence's amendments before the file was checked. The client took any closed slot for a closed occurrence, and visited each one. One of its reads waited for the relay timer.

**Fix.** `InspectLateSlot` reads a slot and ends nothing. The client makes the definition final only after the file and the policy have passed, and checks again if it has changed. A replacement that equals a closed
slot stops at an empty one. A closed occurrence names the next that is open or has an input of the bank, and the client follows what t+1 parties say. A quorum's definitions are relayed at once.

**Rejected.** Going straight to the open occurrence would refuse the repetition of a file that an earlier one has used.

**Tests.** `scenarios/series/late_inputs/attempts.rs`.

**Cost.** One more round trip for a late input.
