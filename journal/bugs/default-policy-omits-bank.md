# The default policy accepted a job that omits a bank

**Found by** models testing changes of the members and the operator's tools.

**How it showed.** After a bank was added, another bank replaced its `roster.toml` by an export, or copied its `[policy]` to a new key's directory, as the manual says. It then submitted to a job with `--min-banks 5` of 6.

**Cause.** `config create` wrote the number of banks for "all banks". The client deleted that number only if it fetched the addition itself.

**Fix.** `config create` omits the key, and writes `version = 2` into `[policy]`. In a table without a version, the number of banks of any roster version means all banks. The version is in that table because the procedure for a lost key copies only it.

**Rejected.** Comparing with the pinned roster misses the copied table. Applying the rule to all files would forbid 11 of 12 in a cluster that started with 11.

**Tests.** `a_replaced_roster_file_does_not_weaken_the_default_policy`.

**Cost.** A bank that chose such a number on purpose adds `version = 2`. Releases up to 0.4.0 refuse the new key.
