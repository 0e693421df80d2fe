# A submission during a key rotation was saved, and reported as refused

**Found by** `quorate-bench chaos`, before any release.

**How it showed.** A bank's submission ended with a refusal, and the result included its amounts.

**Cause.** The parties saved the input and then closed the old key's connections. The client started again with the new key.
The tag by which it recognizes its amounts depends on the key, so it took its own input for other amounts.

**Fix.** All attempts of one call compute the tag with the key that the call started with. The masks still come from the current key.

**Test.** `a_submission_recognizes_its_input_after_a_concurrent_key_rotation`.

**Cost.** None. A later command has only the new key, and needs `--replace`.
