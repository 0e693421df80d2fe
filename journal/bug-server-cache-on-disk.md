# The server wrote job data to disk

**Found by** a model that compared the manual's pages: `serve` "writes no job data to disk", but every client has a cache directory.

**Symptom.** After a submission over HTTP, the cache held the counterparty list, and during it the seed of the upload.

**Cause.** The server used a client like any other.

**Fix.** The server's client keeps seeds and up to 64 MiB of lists in memory. It still reads the lists of other processes, and takes their
empty lock files, so concurrent requests download a list once.

**Test.** `the_server_caches_no_list_and_no_seed_on_disk`.

**Cost.** A restarted server downloads its lists again, and repeats an unfinished upload from the start.
That breaks the promise that an interrupted upload resumes, and **is open**. A seed that is derived from the slot's position would need no disk; it is not attempted.
`a_restarted_server_keeps_the_seed_of_an_unfinished_upload` is expected to fail.
