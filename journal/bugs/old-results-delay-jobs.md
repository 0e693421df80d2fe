# The repair of old results delayed new jobs and requested results

**Found by** a model testing series, and a model testing the operator's tools.

**Symptom.** A party returned after missing 192 reports and was ready. When the quorum then needed it, a job of 1 s took 110 s.
With dealt randomness the same happened with memory to spare. A result that a recipient requested arrived last.

**Cause.** A job whose result was only being fetched was an ordinary running job with an old due time. It therefore took the
preparation budget first, filled the request windows first, and its data left the peers' queues first.

**Fix.** An archived job never computes, joins a committee, changes its attempt or takes memory. Neither does a job that was over
10 s old at its start take a preparation, once t+1 peers report its committed result. Such repairs run after all other jobs, newest
first, and only one requests data while another job runs. A peer serves a committed result at the lowest priority unless a recipient
waits for it, which each party now reports. A requested result counts as a running job.

**A requested result could still wait.** One of 43 later runs of the finder's script took 84 s, without a log; others took up to 13 s. Their logs showed that the party requests all results at once, and
that the timeouts of its requests grow while the spare copies arrive. A requested result waited for such a timeout, of its own earlier request or of one that filled the window: 25 s in a scenario.
The party now withdraws the background requests when a recipient asks for a result, and reports that before it requests again. That was not the whole cause: a run with this change took 70 s, on an overloaded host.
A later scenario showed a cause with that effect: for a result that is not archived, the new request inherited those timeouts, of up to 32 s, so each lost or withdrawn answer cost that long.
A recipient's request now resets them. `a_lost_answer_for_a_requested_result_costs_no_timeout_of_the_earlier_requests` took over 30 s without that. The two slow runs left no log that confirms this cause.

**Not chosen.** The repair traffic class has 5% of a busy link. Its requests would time out, and shrink the windows that running jobs share.

**Tests.** `completeness::old_results` in the scenarios.

A week of history was tried once on real processes: the party missed 5,056 results of 1,000 rows in 79 archived sets, and returned on a link of 5 Mbit/s. A job that
needed it took 1.6 s, after which it held 125 results.

**Cost.** One more flag in the progress message. A withdrawn result can arrive twice. While jobs run without a pause, old results arrive one at a time.
