# Snapshots with encrypted masks kept version 5

**Found by** a model that compared the stored formats with release 0.4.0.

**How it showed.** Not at run time: that release refuses the record log, and this one tries both forms of the masks.

**Cause.** The [encryption of the masks](result-files-needed-no-key.md) changed the end of a dealt snapshot, and not its first byte.

**Fix.** Snapshots are written as version 6. Version 5 is still read.

**Test.** `a_dealt_snapshot_of_version_5_with_plaintext_masks_releases_its_result`, and the fixtures of 0.4.0.

**Cost.** None.
