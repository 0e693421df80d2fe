# A slow party delayed the closing of a job whose last input met its deadline

**Found by** the project's fault run, `quorate-bench chaos --seed 880217`. A model isolated the causes in the simulator.

**How it showed.** Two jobs of 0.55 s ended 2.7 and 4.1 s after their deadlines, while two parties were down and two had slow links, one with 1.2 s of latency.
That run kept no logs. In the simulator, the same kinds of faults made a job of 0.45 s take 3.0 s, when a submission competed with the deadline. Some parties then endorse the input,
and others the end of its slot.

| cause | fix | test |
| --- | --- | --- |
| A ballot started only once the *responsive* parties could no longer agree, so all waited for the endorsements of the slow ones. A party that could not write, or had not synced, counted too. | Such parties count only if the quorum needs them. A failed register write makes a party report itself. | `a_contested_register_waits_for_no_endorsement_of_a_late_voter`, `a_contested_closing_waits_for_no_party_on_a_slow_link` and the test after it |
| That condition was evaluated only on a new vote. If the missing parties stopped, the register waited for the ballot timer, 1 to 2 s. | It is evaluated again when the voters shrink. | `a_ballot_starts_when_the_missing_voters_stop` |
| The slow party started a ballot too, and the highest nonce wins. Its promise preempted the ballot of the quorum, which then waited for two more slow hops. | A first round whose owner is no voter is replaced at once. | `the_ballot_of_a_late_voter_is_replaced_at_once` |
| Three parties had decided before that promise arrived, and no longer voted. The others needed the slow parties for any further ballot, or a repetition after 0.5 s. | A party that knows the decision answers a promise with it. | `parties_that_are_preempted_just_before_the_decision_learn_it_from_the_others` |

Starting a ballot is always safe, so no rule of the models changes. A simulated job with such faults that took 2.1 s now takes 1.25 s; without faults it takes 0.5 s.

Two tests of a reopened occurrence had used the wait for a party with a full disk to place the seal. They now drop the votes of a healthy party instead.

**Rejected.**

- Ignoring the promise of a slow party. If the quorum needs that party after all, the others wait 25 s for its answer to their lower ballot.
- A ballot as soon as the first 2t+1 endorsements differ. Without faults, the remaining ones often decide two hops later.
- Replacing every round of a slow owner. Parties with different views could preempt each other without end.

**Cost.** A ballot takes three more hops than ballot 0. If the slow party's endorsement would have completed that, and its link is only just distant, the job is now slower: one of about 280 simulated jobs
went from 1.2 to 1.6 s. The hops of the ballot remain a known issue for very short jobs.

**Changed test.** The two tests of a reopened occurrence used the first cause to hold a slot open at the seal, and now failed in their set-up. A slow disk holds it open instead, and that party cannot write from the seal on.
They still fail unless the seal reopens an occurrence whose successor has saved inputs.
