# A request waited for its whole timeout when its answers split

**Found by** a model testing the commands.

**How it showed.** `job cancel S@2` ran beside `job cancel S`. Some parties confirmed it, and the others had learned the end of the series and refused. Neither side had 2t+1, so the command exited 3 on a healthy cluster.

**Cause.** The client asked only the refusing parties again. The same holds for every read that needs a quorum, when its job ends or changes between two answers.

**Fix.** While such a refusal stands, the client asks the parties that have answered again every 2 s. Only their refusals count, so no caller gets an answer twice.

**Rejected.** Doing so for every proposal: one that a party has confirmed has taken effect, and a later refusal, as after the member's removal, would make it exit 1.

**Test.** `a_request_ends_if_its_answers_split_because_the_series_has_ended_meanwhile`.
