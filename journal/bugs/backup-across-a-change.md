# A backup that overlapped a change of the parties had no result

**Found by** a model testing the operator's tools.

**How it showed.** Each bank listed `data/` and copied its entries in turn. A change of the parties completed meanwhile, and the backups had no file of an archived result.

**Cause.** The retirement erased the listed store, and the new one was created after the listing.

**Why no fix exists.** A party cannot see that another program copies its files, and a copy can take any time. It must erase the old shares, since the change exists to make them useless.
The running cluster loses nothing. The manual already has banks delete all earlier backups after a change, and now says to repeat one that overlapped it.
