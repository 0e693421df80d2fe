# An upgrade after the seal lost the cluster's retention

**Found by** a model verifying [the record of the retention](default-retention-of-new-parties.md).

**How it showed.** A cluster of release 0.4.0 with `7years` replaced all parties by ones with the default, and upgraded between the seal and the
retirement. A result was deleted after a year.

**Cause.** That release records no setting, and a sealed epoch decides no register.

**Fix.** A sealed party attaches its signed, unrecorded setting to its status. The new parties record it in that member's register, and count its
signature on the retirement only afterwards. So the settings of 2t+1 old parties outlast the retirement.

**Rejected.** A separate message could be lost while the signature arrives.

**Test.** `the_new_parties_apply_the_retention_of_a_sealed_party`.

**Cost.** One register per such party. A cluster without an unrecorded setting sends the same messages as before.

The case of at most t remaining parties with the setting has [its own entry](default-retention-outvoted-setting.md).
