# Follow-ups

A risk desk that saw a large group had to ask every bank to submit again to see its members. Follow-ups run on the saved inputs, so the problem is to bound what they disclose.
[The manual](../docs/follow-ups.md) has the rules.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| What has a budget? | A series, over a sliding window. All follow-ups of one input are within its window, so the rule also bounds each input. | An occurrence: a bank's hourly files are nearly equal, so each would renew the budget for the same amounts. |
| Which is decided first? | The entry in the budget's chain. A party supports no definition and derives no slot without it. | The definition: a refusal then leaves a failed job and a taken ID. |
| Occurrences with other banks or rules | Refused for a window. | Allowed: the difference of two equal questions is the absent bank's amounts, or undoes a rounding. |
| Groups larger than the source's | The consent has a limit that does not depend on the amounts, and an encrypted bit tells the recipients whether it holds. | A signed bound of the amounts, which discloses their size; refusing the input, which fails the source for a question that nobody may ask. |
| The range of a report's input in a program | Tested in secret, and the stages compute on zeros after a failure. | The public test of unproven inputs: an honest bank can exceed a range that it never saw, and the parties would learn which. |
| The inputs' path | That of carried inputs: slots, `check_use`, row maps and sums. | A path of its own, which could skip a check. |

`quorate-api/src/follow_up/model.rs` checks the chain with concurrent creators, and shows that it detects two weakened rules.
Each rule that refuses also refuses after further entries, so a refusal needs no agreement.

No mask belongs to an input: a follow-up has its own plan, and so its own PRSS labels and dealt segments. With PRSS, the mask that opens a coded sum is keyed by the sum and the epoch, so an equal mask covers an equal value.

## Wrong guesses

A model-labelled review of the first version found four holes, each of which now has a test in `scenarios/forgery/follow_up_sources.rs`.

- Only the client's path checked that the source had finished. With one deviating party, a job that had failed with one input was a source.
- Only the banks' clients compared a program's number of rows with the list. A shorter program ranked a prefix without `allow_subsets`.
- Entries with one ID were counted once, at the time of the oldest, which could be a backdated one that paid for nothing.
- An entry was checked only against its predecessor, so a false window blocked a series forever. Now a party admits an entry at once only if it would propose it, and otherwise as a plausible value.

## Traps

- A program's plans depend on whether its inputs are a report's, and its serialized form does not. Every cache of decoded programs must include `FollowUp::has_report_inputs` in its key.
- Inputs that only a window keeps move with a change of the parties at the lowest urgency, and do not delay it.
- The chain of a series never shrinks: one register per follow-up.
- A deviating party that colludes with a member can spend the budget on follow-ups that then fail. It cannot exceed it.
- The random scenarios of the simulator have no follow-ups; `tests/simulation/follow_ups.rs` has named ones.

## Next

- The range test of a program masks each element twice in the prime field, and over 100,000 rows at 50 Mbit/s it took over 100 s. It could run on bits, as a report's overflow check does.
- A follow-up is due at once, so nothing is prepared. Ranking 10,000 groups again took 5.1 s, against 6.0 s for the source with its uploads (11 parties, wide-area links, one run on a busy machine).
