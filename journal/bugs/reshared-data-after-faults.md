# Two suspected losses of reshared data

**Found by** a model reading the code that deletes.

## A provisional result counted as confirmed

**How it showed.** Only in a unit test. After a restart, a peer's request or a recipient could read a provisional file before the outcome of its
job was applied. The party then wrote the file's record, and no longer counted the result as missing, although fewer than 2t'+1 parties might share its sharing.

**Cause.** A file without a record was marked provisional only if the store already knew its result to be inherited.

**Fix.** Until the retirement, such a file is also provisional while the store knows nothing of its result. One of the new epoch is confirmed as soon as
2t' peers report its sharing.

**Test.** `a_provisional_file_that_is_read_before_its_job_has_ended_counts_as_missing`.

**Cost.** None.

## A reshared input is not dealt a second time

A sharing is decided only once 2t'+1 new parties have stored it, and any t'+1 of them repair the others. A party that loses its disk counts the share as
missing, and is not complete without it. The input is therefore lost only if more than t' of those disks are lost before a repair. That exceeds the
promise, and loses the input in the same way a moment later, after the retirement. The job then names the bank, whose repeated submission restores the input.

**Rejected.** A second generation of the input's registers could use the old stores while they exist. But parties that know different generations would
compute on shares of different polynomials, and one party that claims such a decision could make all others discard an intact input.

## Leads that cannot occur

- **A cancellation of a reopened occurrence.** Its closing was decided because of its deadline or of its inputs, and both still hold in the new epoch.
  A party proposes a cancellation only for a job that is not due, so the occurrence runs, and its successor opens.
- **Denials that add up during a rolling restart, or precede the decoding of a new set.** An old party denies nothing while a program is undecoded, so each denial stays true.
