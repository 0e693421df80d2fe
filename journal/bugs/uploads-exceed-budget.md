# Hundreds of simultaneous uploads take a party beyond its memory budget

[Grants](../upload-scheduling.md) have since replaced the admission below, and its test passes.

**Found by** a model measuring `burst --jobs 300 --parties 7`.

**Symptom.** With a budget of 1 GiB a party reached 1.9 to 2.1 GB, and stayed near its peak until the jobs had ended. All results were correct.

**Cause.** The first guess was free pages. Sampling `mallinfo2` showed that the peak is live: up to 1.72 GB of buffers at 2.07 GB resident, while one party's budget
counted 0.75 GB. Bundles in transit may take 256 MiB, and the messages ahead of the event loop could take as much again. Send queues come on top.
Free pages only prolong the excess: after the uploads, about 0.8 GB were live and 0.8 GB free.

**Changes.** Each row is one run on a shared machine, with the range over the 7 parties. The first two are release builds, and the others have the
optimized development profile. No submission failed, and all results were correct.

| version | load average | peak of live buffers, GB | peak resident, GB | time above 1.3 GB |
| --- | --- | --- | --- | --- |
| before | about 200 at its start | 1.41 to 1.72 | 1.71 to 2.07 | 72 to 78% |
| before | about 35 | 1.14 to 1.57 | 1.44 to 1.88 | 69 to 72% |
| uploads displace the preparations of open jobs; a trim when the live size falls | about 110 | 1.03 to 1.24 | 1.36 to 1.54 | 2 to 57% |
| the same, with a trim by the resident size instead | about 110 | 1.07 to 1.41 | 1.28 to 1.67 | 0 to 3% |
| and 32 MiB instead of 128 MiB for received bulk and client messages | about 115 | 1.09 to 1.23 | 1.30 to 1.40 | 0 to 1% |

- The displacement follows the allocator's count of all buffers. Counting only the bundles in transit would never have triggered it: 0.75 GB and 256 MiB fit the budget.
- The trim by the live size was replaced, because the resident size grew again while the live size did not.
- In the fourth run, 9,659 events were queued at one party. The displacement runs in a tick, which waits for the queued events. That led to the last change.

**Flow control at the receiver.** The displacement reacts to an excess, and the limit for bundles in transit did not follow the budget. A party now admits
bundles [by its budget](../../docs/design/uploads.md), and a refused sender waits for admission instead of repeating its data. A first version, with one bundle per bank
under a budget of 0, timed out 7 of 120 submissions on links of 1 Mbit/s. A share now has at least 512 KiB, and a bundle with its receipts leaves it.

**What remains.** The first ranges travel before their admission, which saves every upload a round trip. A party drops them, but they pass through its transport's
queues, which do not follow the budget. Small objects and the holes between buffers add about 0.2 GB. The burst of 300 jobs was not measured again.

**Cost.** A refused bundle is sent twice and waits for a round trip. Under a full budget, slow parties recover more dealt shares. Displaced preparations are computed again, and released pages are faulted in again. In one pair of release builds, side by side, the peak fell
from 1.71 to 1.37 GB. The CPU time after due rose from 0.32 to 0.37 s per party and job, and the slowest job from 72.6 to 79.1 s. In one run of `hourly`,
the sampled buffers stayed below 0.99 GB, which displaces nothing.

**Tests.** `uploads_that_fill_the_heap_displace_preparations_and_every_job_still_ends` and `free_space_is_released_at_once_only_above_the_limit`.
`uploads_that_wait_at_a_party_stay_within_its_budget`, with a budget of 1 MiB, is still expected to fail: it counts all received ranges, dropped ones too.
`receivers_without_memory_hold_back_a_sender_until_they_have_stored_its_bundles` and the two tests after it cover the flow control.

**A second look at that test.** It cannot pass by holding less, because its counter adds up traffic: 12 bundles reach the party before any status has returned, and those that it drops count too.
It would pass only if senders waited for admission before further bundles, which costs concurrent uploads a round trip. That was not built. Such ranges wait only in the transport's
queue of 32 MiB, which is 3% of the default budget, so the change cannot remove the measured excess of 0.3 GB. A budget of 1 MiB is also below the minimum shares of the test's three banks.
