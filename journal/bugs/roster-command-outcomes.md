# Roster commands reported what had not happened

**Found by** models testing changes of the members. The model that fixed them found the late decision.

| how it showed | cause | fix |
| --- | --- | --- |
| `roster propose` said "The change is in effect" for a bank that had since been removed, or a key that had been replaced. | Any earlier version with an equal change counted as a repetition. | Its keys, parties and threshold must still hold. |
| `roster withdraw` exited 0 while the change of the parties took effect. | The command forgot its withdrawal when it started again in the new epoch. | That state outlasts the restart. |
| A change took effect after its withdrawal had been confirmed. | A party that had missed the withdrawal could still get the last approval and propose the decision. Nothing ordered the two registers. | The parties first decide a marker in the register that a withdrawal would take. Write-once registers admit only one of the two. |
| `key rotate` replaced the member's own pending proposal, with its approvals. | A member has one pending proposal. | The rotation waits for it. `roster propose` names the proposal that it replaces. |
| `--rekey FILE` dropped the address in the file. | A change had no field for it. | `added_parties` may name a party whose key the change replaces. The address of a member without a party is refused. |
| By reading: a command exited 1 if its own change ended its key, as with the approval of one's own removal. | A refused key counted as a refused request. | After the request is sent, that is exit 3. |

**Rejected.** Confirming a withdrawal only at parties without a pending vote for the decision: a party outside that quorum can propose later.
Letting parties refuse such a vote: a value that a minority has accepted would block the version for good. A new field for the address: it
would change the encoding that every fingerprint covers.

**Tests.** The model `quorate-agreement/tests/models/withdrawal.rs`, `scenarios/members/outcomes.rs`, `a_rotation_waits_for_the_members_own_proposal`, `a_replaced_party_has_the_address_of_its_member_file`.

**Cost.** Every change takes one more register decision. If the new parties fail between the marker and the decision, the proposal stays pending and cannot be
withdrawn, but any other change can pass it. Release 0.4.0 cannot read a roster file with a rekeyed party's address.
