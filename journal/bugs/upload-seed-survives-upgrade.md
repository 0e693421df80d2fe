# An upload's seed survived an upgrade

**Found by** a model-labelled review of the [key tree](../seed-tree.md). No release had the bug.

**Symptom.** A submission of release 0.3.0 was killed, the cluster was upgraded, and the submission was repeated with the same file. A party then stored
two headers with the same four ephemeral HPKE keys.

**Cause.** The client caches the seed of an unfinished upload, and neither the file's name nor the generator covered the release. Release 0.3.0 reads
the subsets' seeds from the start of that generator, and the key tree reads the parties' keys. So party i received seed i of the first bundle as its key.
With t=1 that is the one seed that it lacks, and it could unmask the input alone.

**Fix.** The name of a seed includes the release, as the seeds that `serve` derives already did. A new label for the generator would have covered only this change of the format.

**Test.** `a_cached_seed_is_read_only_by_the_release_that_wrote_it`.

**Cost.** An upload that an upgrade of the client interrupts starts again.
