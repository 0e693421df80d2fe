# A cached seed showed that two saved inputs were equal

**Found by** a model testing privacy.

**How it showed.** A submission was interrupted after its proposal. The bank's next one with the same amounts had the same bundle, which every party saw.

**Cause.** The cached seed was named by the job and the bank, and deleted only when the client saw the quorum.

**Fix.** The seed of a bundle is derived from the cached one, the slot's position and the missed occurrence. A replacement with a cached seed reads the position from a quorum. Another submission can act on one outdated answer, and then sends the bundle of the saved input of the same period again, which shows what its confirmation would show.

**Rejected.** Reading a quorum for every cached seed, or for every proposed one, kept an upload from resuming below quorum.

**Tests.** `the_seed_of_an_interrupted_submission_serves_no_second_saved_input`.

**Cost.** A replacement builds its bundle after reading the slot, not during it.
