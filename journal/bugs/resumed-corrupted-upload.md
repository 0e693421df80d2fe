# One party's faulty memory got a valid input refused

**Found by** a model testing the core with bit flips.

**How it showed.** The bank's party forwarded a bundle with a flipped bit, and crashed. The client resumed at the other parties, and exited at once with "the parts of the input do not match their header".

**Cause.** The receivers kept the forwarder's bytes under the same transfer ID, and the client took their refusals for a verdict on its own bytes.

**Fix.** The client sends the bundle again under a new ID, twice at most, before such a refusal counts.

**Tests.** `an_upload_starts_again_if_the_parties_have_received_corrupted_bytes`.

**Cost.** A bundle that is really invalid is uploaded three times.
