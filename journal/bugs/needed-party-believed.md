# A party that the quorum needed was believed

**Found by** the model that added [witnesses](unwitnessed-claims.md), as two expected failures. The model that fixed them found the replaced input.

**How it showed.** With n-(2t+1) parties unresponsive, one altered party could put a false input into a slot, which failed the job. It could also claim a bank's replaced input as the next
revision, or an older input as the carried one, and the result then had those amounts. It could decide a withdrawn change, and decide or seal a change before the new parties were ready.

**Cause.** A true value can have a single witness too, so such a claim counted if it was plausible. Nothing in these values showed who had wanted them.

**Fix.** The voting rules are unchanged, and fewer values are plausible.

| value | evidence |
| --- | --- |
| input, confirmation | The bank's signature on the job, the position and the value. It follows the value in the register, so plans and receipts keep their encodings. |
| end of an empty slot | The party's own derivation, once it knows the plan of the preceding occurrence and neither is cancelled or missed. |
| change | The marker that makes it final, and for new parties their signatures that they are ready. |
| seal | A register for each new party, with its signature that it is ready and has opened its store. |

A forger would send the unsigned form of release 0.4.0, so the creator's definition and the member's proposal now say that evidence is required. A party that knows neither believes nothing.
A sync waits for a claimed value, so its evidence must need no further decision. The model shows when that holds. Every quorum has a party that knows a job's definition as decided, because an input needs 2t+1 receipts.
One party can propose a seal, so it waits for the decision of the readiness, and a verifier needs only an acceptance. With either changed, the model finds a quorum that never syncs.

**Rejected.**

- Verifying the signed header of the bundle, which release 0.4.0 has too. It names no position, so a replaced input would pass, and a syncing party may not get it.
- The signatures in the seal itself. The parties would propose different values, and the contested ballot would lengthen the pause of the jobs.
- Registers for the readiness before the decision of a change. After a withdrawal no party could verify them, which would block a sync.
- Refusing unsigned values after a party's first sync under this release. A wiped party forgets that, and it and the forger are t+1 witnesses at four parties.
- Waiting for the source of a carried input. A quorum may know that plan only as acceptances, and needs the syncing party to decide it.

**What remains.** Jobs and changes of earlier releases, and their series until an amendment, for the [reason](unwitnessed-claims.md) that holds for unsigned values. Two expected failures show it.
A signature shows that a value is legitimate, not that it was chosen; the [threat model](../../docs/threat-model.md#deviating-parties) lists what that leaves.
A seal that `accept-data-loss` forces can lack the readiness. A party that is wiped afterwards then needs t+1 witnesses of it, unless the new parties have announced themselves. That was only read.

**Tests.** `scenarios/forgery/bare_quorum.rs`, `single_witness.rs` and `roster_changes.rs`, and `tests/models/evidence.rs`.

**Cost.** 64 bytes in the log for each input and confirmation, and one signature verification at each party. A change of the parties has one more register per new party, which overlaps the wait for their second announcement.
Definitions and proposals have a new encoding, which release 0.4.0 cannot read, also in the receipts and certificates of new jobs.
