# A late input kept an added bank out of the next occurrence

**Found by** a model testing changes of the members.

**How it showed.** One bank saved a late input, and another joined long before the next occurrence opened. That occurrence refused the new bank as having joined too late, and its report
omitted the bank without naming it.

**Cause.** A late input needs a final definition, so it ended the occurrence's chain of amendments. The same register names the version of the roster that fixes the slots.

**Fix.** A late input ends only the amendments, with `AmendmentsEnd`. One further register of the chain names the version, when the occurrence opens. Until then the job takes only late inputs, and
opens again with more slots when a bank joins. An input is bound to the definition and not to the number of slots, so it stays valid. The party holds its blobs while the job is replaced.
Each register is an ordinary one that is proposed after its predecessor is decided, so the models of the agreement apply unchanged.

No occurrence may lack a bank of its predecessor. So the banks are also fixed before an amendment ends a later chain: that of a cancelled occurrence, or one at its 15th amendment.

**Rejected.** Naming the bank in the report would have been true, but the manual promises it a slot.

**Tests.** `scenarios/members/late_inputs.rs`, and the simulator's seeds with late inputs.

**Cost.** A new value of the chain, and one more agreement at the opening of an occurrence with a late input, as any other has.
