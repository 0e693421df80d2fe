# A job whose creation was decided late was in neither of two adjacent exports

**Found by** a model testing the clients.

**How it showed.** The desk exported until the present, a creation with an earlier date was decided afterwards, and the next export began at
the first one's `until`. Both verified, and neither had the job.

**Cause.** An export selects by opening time, which the creator signs before the decision. One party can hold a proposal for any time, and
the first occurrence of a series can open before its creation.

**Fix.** Such a job ends after the first export. An export therefore also has the jobs that opened earlier and ended in its period. A series
existed when its first occurrence ended, so its later occurrences are in one export only.

**Rejected.** Refusing creations that are dated before an export needs a new voting rule, since parties endorse a peer's proposal. A
register with the time of each creation would have to outlive archiving, and change the order of all lists.

**Tests.** `scenarios/series/late_creation.rs`.

**Cost.** A single job, or a first occurrence, that spans the boundary is in both exports. Each export makes the parties scan their index of
earlier jobs once, and decode the entries of the single jobs.
