# A corrupted share exposed a secret

Found by a model that reviewed the manual against the promises. The threat model had excused it.

## How it showed

One wrong share shifts the value that its receiver opens. The receiver's next share then differs from the others' polynomial by the
error times its share of a secret, under the same masks. The sender's organization knows the error, so t parties learned a secret
before the stage's check stopped the attempt. In the simulator, one flipped bit at three of ten parties made the parties send one layer under up to 10 transcripts.

## Options

| option | outcome |
| --- | --- |
| Derive `Z` and the masks from the transcript. | Only with PRSS: dealt randomness is fixed before the values are. It also puts all PRSS work between two layers. |
| Compare transcripts before each layer. | A hop per layer. After a restart, a party could confirm a second transcript under the same masks. |
| Encrypt each piece under a key that 2t+1 equal transcripts release. | No hop, but with n > 3t+1 the colluders complete two groups of t+1. |
| Each sender computes its shares twice. | It misses every fault in the operands, which are most of a party's memory. |
| Wait for spare shares. | A layer would wait although it has 2t+1. |
| **Open a tag with each value.** | Chosen. Only this one was built. |

## Fix

The [tag](../../docs/design/evaluation.md#tags) is the stage's integrity check, restricted to one round and folded into one opening of degree 2t. Check A needs
all shares of a polynomial of degree t, which a coded layer never brings together. Multiplying them by a public sharing of zero turns it
into a value that must be zero. The tag is appended to the shares, so no message changed. A party that gets a wrong value sends nothing that follows from it.

The first version had no constant in the tag. An existing test, whose faulty party erases its pieces, showed that a fetched value of zeros then passes.

Wrong dealings had the same effect, and have [their own fix](faulty-dealer.md). A party that crafts a share can also craft its tag; that stays outside the model.

## Tests

- `a_corrupted_share_exposes_no_secret` runs the attack, which succeeds only if the tag is ignored.
- `exactly_2t_plus_1_parties_accept_no_wrong_value_after_any_corruption_at_up_to_t`, `an_erased_value_is_refused` and `each_tag_has_its_own_sharing_of_zero`.
- `no_party_sends_shares_that_follow_from_a_wrong_value` runs whole parties, in both modes and both forms.

## Cost

8 bytes per layer, and no hop. The check of a round's last terms now precedes its shares instead of overlapping the hop, and each opened value is
hashed once more. A dealt segment has 8 more bytes per round, after the others, so stored snapshots keep their masks.

`quorate demo` ran three times alternately, as development builds on 20 cores of a machine with a load above 150. The later build also has
the second run of each dealing, and unrelated fixes. The noise hides any difference in time. Larger clusters were not measured.

| parties | last input to result before, s | after | CPU time before, s | after |
| --- | --- | --- | --- | --- |
| 11 | 4.0, 5.1, 3.1 | 3.9, 4.9, 4.9 | 15.9, 19.2, 15.4 | 15.2, 16.1, 16.6 |
| 16, dealt | 4.5, 4.6, 4.6 | 4.5, 4.5, 4.5 | 16.4, 17.2, 17.5 | 17.5, 18.4, 17.3 |
