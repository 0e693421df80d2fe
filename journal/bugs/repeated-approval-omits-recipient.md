# A repeated approval did not update a restored policy

**Found by** a model testing the operator's tools.

**How it showed.** A bank restored its `client.toml` from before it had approved an added recipient, and approved again. The command exited 0, and every submission was still refused.

**Cause.** The recipients came only from the versions of which the parties had no approval by that bank.

**Fix.** The clients that the named version adds always count, unless the file records that addition already: the operator has then deleted the name.

**Rejected.** Adding the clients of all earlier versions. A name that the operator had listed before the approval has no record, so the approval of any later change would undo its deletion.

The same tester saw two needless refusals, which are fixed too:

| refusal | cause |
| --- | --- |
| `--add FILE` did not give a bank a party after that bank's `key rotate`. | The member file had the earlier key. Any key that the bank has had now identifies it. |
| A cluster of 7 parties that had chosen dealt randomness refused an eighth without `--threshold`. | The default t was the minimum for PRSS. Every change that was valid keeps its t. |

**Tests.** `a_repeated_approval_updates_a_restored_policy_and_keeps_a_deleted_recipient_out`, `a_member_file_from_before_a_rotation_gives_its_bank_a_party`,
`an_added_party_raises_the_threshold_as_far_as_dealt_randomness_requires`.

**Cost.** None.
