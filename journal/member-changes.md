# Changing the members that hold no shares

[The manual](../docs/members.md) has the procedures, and [the roster](../docs/design/roster.md#the-chain) the mechanism.

## Problem

The roster was fixed. A new bank, a merger or a leaked key meant a new cluster without the old results, and with 1,500 banks that is a weekly event.
Banks without a party and clients hold no shares, so their changes need agreement, but no resharing.

## Decisions

| question | decision | rejected |
| --- | --- | --- |
| What is a roster? | One version of a chain. A link that changes the parties, their keys or t starts an *epoch*. Connections, stores, seeds and signatures are bound to the epoch, so other links leave them valid. | Separate chains for parties and members: a bank that gets a party is in both. |
| How is a link decided? | Proposals, approvals and links are registers, which already survive crashes, lost disks and absences. | Approval files that one member collects, who would be an administrator. |
| Who approves? | 2t+1 members that run a party. They can already open every input, and t of them can neither force a change nor, with n > 3t, block one. | All banks: one of 1,500 is always silent. A majority of banks: the removal of a leaked key would wait for 751. |
| What protects the other banks? | Their own policies. A new recipient gets no report with a bank's input until that bank approves. | A veto, which the bank to be removed would have too. |
| Does a rotation need approvals? | No, the old key signs it. It waits while an operator supports another change, and at most 63 follow each other. | An unconditional rotation: each one voids the approvals of the member's own removal, and lengthens the chain. |
| Which links carry signatures? | The last one, and each one that ends an epoch. A fingerprint covers its parent's. | All: each process start would verify 2t+1 signatures per change. |
| When does a client follow the chain? | When an answer names a later version, or a party refuses the connection. | Before every command, which adds a round trip to each submission. |
| Which banks have a slot? | Those of the version in the job's definition. For an occurrence, the series' amendment chain decides it. | The version that a party knows at the opening time: two parties can differ. |
| Which inputs count? | Those of the banks in the version under which the plan closes. The slot of a removed bank decides `Excluded`. | The version of the slots: in a merger, an open occurrence would count the amounts twice. |
| What binds an input? | A digest without the roster version. The engine's digest has it. | One digest: every change would void the carried inputs. |
| How does an approval reach a carried input? | The input's record in the plan lists the recipients that its bank has approved since. | A new submission from every bank. |
| What if an approved addition of a client lapses? | The appended name counts only under the approved fingerprint. | Appending it once the change is in effect: the approver's client may never run again, or have a read-only file by then. |
| What if added banks leave no room for a report's largest group? | The report runs with the widest totals while none can wrap around in the field, so its overflow check covers the rest. | Failing it: a twelfth bank stopped every report with a group of 48 to 52 rows, whatever the amounts. |
| What does "all banks" mean later? | A minimum that equaled the number of banks keeps meaning all. An added bank counts from its first input. | The signed number: after a removal no occurrence could run, and after an addition one could omit a bank. |

## Costs

No message or stored value of a job grows before the first change, except for one byte per register message.
With 4 of 11 parties down and 4 series, the slowest of six changes took 1.8 s from the start of the last approval, in a debug build on a shared machine.

## Limits

- Reports with and without a bank disclose it. Approvals say so, and nothing prevents it.
- Parties that have not learned of a change still accept the replaced key. So t+1 parties that are cut off can serve old results to it.
- Any key of any version can fetch the chain, so a removed member keeps learning the members' names and public keys.
- A party that deviates from the protocol can block the register of a link, like any other register.
- A submission that overlaps the removal of its bank can fail although it was saved. It is excluded either way, unless its plan closed first.
- The rule for [parties that missed a change](bugs/plan-closes-under-old-roster.md) is tested, and not model-checked.
