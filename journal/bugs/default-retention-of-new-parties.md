# Parties that joined with the default `retention` deleted the older results of all

**Found by** a model testing everything that deletes.

**How it showed.** A cluster kept results for 7 years. t+1 parties joined by the manual, and a minute later every result above a year was deleted.

**Cause.** `config create` writes the default, t+1 signatures delete a job, and nothing told a new party the cluster's setting. Writing the
configuration again after a lost host had the same effect.

**Fix.** A party signs any setting but the default, and records it in a register that is handed over. A party with the default applies the longest
period that t+1 parties of any epoch have recorded. That also covers the files that 0.4.0 has written. No other setting can lose data: an archive
entry and the deletion of keys need 2t+1 signers, each of which knows that nothing needs the data.

**Rejected.** 2t+1 signatures for a deletion fail once all parties are replaced. A setting in the roster changes signed values. The longest period of
any one party would let that party extend the retention.

**Tests.** `scenarios/retention_period.rs`.

**Cost.** An explicit `1year` cannot shorten a longer period; `366days` can.

The rule of t+1 recorded settings was [later replaced](default-retention-outvoted-setting.md).
