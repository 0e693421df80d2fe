# A bare quorum could not verify a seal, a change or a cancellation

**Found by** a model testing the [verification of claimed values](claimed-values-believed.md) on real processes, before its release. Release 0.4.0 recovers in all three cases.

**How it showed.** Of four parties, one was stopped while the others decided a value. Then a second stopped, a third lost its disk, and the first returned.
That quorum never synced if the value was a seal, a change of the parties without its signatures, or a cancellation whose signer had been removed. All jobs stayed paused.

**Cause.** The wiped party syncs only once the single witness's value is proven. A seal and a change were proven only while 2t'+1 new parties were ready, and those are ready
only with 2t+1 synced old parties. An unsynced party also reviewed no seal and no nonce. A cancellation names no signer, and only present members were tried.

**Fix.** An acceptance or a decision is verified from durable evidence, also during a sync. A change needs its approvals and the previous retirement, a seal needs a decided successor,
and a nonce needs the party's own seal. A cancellation is tried with each member that could have signed it in any version since the creator's removal.
An endorsement blocks no sync, so copying one still needs ready parties.

**Rejected.**

- Statuses from unsynced parties. A decided change would still stall the old epoch while a new party is absent.
- Readiness signed by the new parties, in the value. It would keep the guarantee, but changes two stored values, and those of release 0.4.0 would still need this rule.

**Tests.** `scenarios/forgery/single_witness.rs`.

**Cost.** One altered party can decide and seal an approved change before the new parties are ready, which pauses the jobs until they are. The other parties now [refute](unwitnessed-claims.md) that.
With a removed member's key, it can cancel the jobs that this member could cancel.
