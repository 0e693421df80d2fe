# An upgrade after the seal lost the cluster's retention

**Found by** a model verifying [the record of the retention](default-retention-of-new-parties.md).

**How it showed.** A cluster of release 0.4.0 with `7years` replaced all parties by ones with the default, and upgraded between the seal and the
retirement. A result was deleted after a year.

**Cause.** That release records no setting, and a sealed epoch decides no register.

**Fix.** A sealed party attaches its signed, unrecorded setting to its status. The new parties record it in that member's register, and count its
signature on the retirement only afterwards. So the settings of 2t+1 old parties outlast the retirement.

**Rejected.** A separate message could be lost while the signature arrives.

**Test.** `the_new_parties_apply_the_retention_of_t_plus_one_sealed_parties`.

**Cost.** One register per such party. A cluster without an unrecorded setting sends the same messages as before.

**Open.** If the old parties retired under 0.4.0, or stay down after the upgrade, their settings are unknown. Following the at most t that remain
was considered and not built: no record distinguishes that case from t parties that extend the period of a cluster with the default.
It is a [known issue](../../docs/known-issues.md).
