# A lower `max_skipped_percent` did not reach a saved input

**Found by** a model testing the clients.

**How it showed.** After the bank had lowered it from 5 to 1, the same amounts exited 0 with "nothing changed". The carried input still showed ranks beyond `max_top_count`.

**Cause.** The comparison of policies took that key for a limit on the file alone. Above its default, it also lifts the limit on ranks.

**Fix.** Lowering it to the default or below counts as stricter. Any other change has no effect on a saved input.

**Test.** `each_key_is_stricter_in_one_direction`. **Cost.** None.
