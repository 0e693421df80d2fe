# The repetition of a restored late file was refused

**Found by** an expected failure of the project.

**How it showed.** A timely input replaced a late one, and the occurrence was cancelled. Repeating the late file then exited 1, as if its amounts differed.

**Cause.** The slot reported only the tag of its last input, which the cancellation had discarded.

**Fix.** It also reports the tag of the input that it keeps. A slot confirms only its last input, so the client saves equal amounts again, in the next occurrence.

**Test.** `a_restored_late_input_is_repeated_without_a_replacement`.

**Cost.** The repetition is an upload, and makes the next occurrence final.
