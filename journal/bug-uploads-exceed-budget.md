# Hundreds of simultaneous uploads take a party far beyond its memory budget

**This bug is open.**

**Found by** a model measuring `burst --jobs 300 --parties 7`.

**Symptom.** With a budget of 1 GiB a party reached 1.86 GB, and 2.06 GB in a later run on an overloaded machine. All results were correct.

**Cause.** The preparations of the open jobs fill the budget. Bundles in transit and unwritten uploads have limits of their own, 256 MiB each, and
the heap keeps their pages until its peak has halved. Halfway through the later run, parties with 0.68 to 0.94 GB in the budget had up to 1.88 GB resident. Two
then fell to 0.69 and 0.95 GB within seconds, so much of the excess is probably free pages. Live and free bytes were not measured apart.

**Considered, and not built.**

- Trimming the heap earlier. It shortens the excess, and leaves the peak.
- Counting uploads in the budget. The preparations hold their memory before the uploads start, so the limits would have to be reserved at all times. That is half of the default budget.
- Scaling the limits with the budget. A smaller one would then refuse the windows that [senders assume](overload.md), and banks would miss deadlines.

**Test.** `uploads_that_wait_at_a_party_stay_within_its_budget` in the scenarios is expected to fail.
