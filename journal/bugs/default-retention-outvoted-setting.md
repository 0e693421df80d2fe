# Parties with the default `retention` outvoted the few that had the cluster's setting

**Found by** a model verifying [the record of the retention](default-retention-of-new-parties.md).

**How it showed.** A cluster of release 0.4.0 kept results for 7 years, and replaced all but t parties by ones with the default. After the upgrade, results were deleted after a year.

**Cause.** A party with the default followed a longer period only if t+1 parties had recorded it. The parties that left under 0.4.0 recorded nothing.

**Fix.** The default is no vote for a year. A party with it applies the longest period that any present or former party has recorded. Only t+1 explicit settings can outvote an explicit one.

**Rejected.** Counting the departed parties without a record as supporters of a longer period keeps the bound of t+1 in a cluster that never changed. But it fails if the
other holders of the setting are merely down, or have written their configuration again. A period that is too long can be corrected later, and a deletion cannot.

**Tests.** `the_retention_outlasts_a_change_that_left_t_old_parties_before_the_upgrade`, `one_longer_setting_outweighs_the_default_and_t_plus_one_settings_shorten_it`.

**Cost.** One party can extend the period of a cluster in which at most t parties have an explicit setting. `366days` at t+1 parties ends that.
If no party with the longer setting ever runs this release, nothing records it, and the default applies as in 0.4.0.
