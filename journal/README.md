# Journal

One file per design decision: the problem, the options, their measurements and what failed. An entry describes the code at its time;
[docs/](../README.md#documentation) describes today's. [bugs/](bugs/) has the cause and the fix of each bug.

## The report and other circuits

- [The main job](main-job.md)
- [The baseline](baseline.md)
- [The top-k algorithm](top-k.md)
- [The top-k algorithm for each cluster size](top-k-by-size.md)
- [A top-k for dealt randomness](tournament.md)
- [Fewer rounds for dealt randomness](filter-first.md)
- [Filter first with PRSS](prepared-filter.md)
- [From the filter's flags to the top k](survivors.md)
- [Long lists in chunks](chunked-filter.md)
- [Shortening the wait for a long list](concurrent-chunks.md)
- [Prepared chunks, on several cores](prepared-chunks.md)
- [Two layers per round](two-layers-per-round.md)
- [Ring inputs](ring-inputs.md)
- [Report sets](report-sets.md)
- [Minimum holders, and breaches by utilization](disclosure-and-ranking.md)
- [Group bounds](group-bounds.md)
- [Users' programs over the integers](integer-programs.md)
- [A cheaper top-k in users' programs](program-top-k.md)
- [Division and selection along an axis](program-division.md)
- [Programs on bits, without dealers](programs-on-bits.md)
- [Programs over a counterparty list](list-programs.md)
- [Programs that cannot fit](program-limits.md)
- [The vector machine](evaluation.md)
- [The field for shared bits, and its representation](field.md)

## Randomness

- [Pseudorandom secret sharing at the AES roofline](randomness.md)
- [PRSS keys without a dealer](key-setup.md)
- [Work before a report is due](preparation.md)
- [A committee of 2t+1 for each preparation](preparation-committees.md)
- [The conversion mask in a packed preparation](packed-preparation.md)
- [Sealing seeds through a key tree](seed-tree.md)
- [Coded inputs, and their reduction to degree t](coded-inputs.md)
- [A compiler version in every label](compiler-versions.md)
- [Who deals a report's randomness, and where it is kept](dealers.md)
- [Dealt randomness](dealt-randomness.md)
- [Extraction from nearly all dealers](dealing-parts.md)
- [Epochs and share recovery](epochs-and-share-recovery.md)
- [Masks after a rollback of all disks](continuity.md)
- [Prepared randomness on disk](spool.md)

## Privacy and integrity

- [Privacy review](privacy-review.md)
- [Review of coded inputs, the spool, conversions and skip flags](review-coded-spool-conversion.md)
- [Review of coded sums, prepared chunks and follow-ups](review-sums-chunks-follow-ups.md)
- [Which coalition must not know which permutation](shuffle-privacy.md)
- [Proving that explicit shares are a sharing](sharing-proof.md)
- [Proving the declared ranges of a program's inputs](range-proofs.md)
- [The integrity check](integrity-check.md)
- [One faulty party](faulty-parties.md)
- [Disclosure defaults](disclosure-defaults.md)

## Agreement and jobs

- [Agreement without a leader](no-leader.md)
- [Closing a job: slots, replacements and the hops before the first layer](closing-a-job.md)
- [Confirming a repeated input](slot-confirmations.md)
- [Register recovery](register-recovery.md)
- [Certified removals](certified-removals.md)
- [The storage receipt as the vote](receipt-votes.md)
- [Amendments and restatements](amendments.md)
- [Late inputs](late-inputs.md)
- [Audit evidence for files and rows](audit-evidence.md)
- [Follow-ups](follow-ups.md)
- [Hiding who has skipped an ID](encrypted-skip-flag.md)
- [One path per result, for backups in any order](one-path-per-result.md)
- [Wrong clocks](clocks.md)

## Members

- [Members, banks, parties and shares](roster-identifiers.md)
- [Submissions of banks without a party](banks-without-a-party.md)
- [Adding up inputs as they arrive](input-sums.md)
- [Storing and amending long lists](list-chunks.md)
- [Changing the members that hold no shares](member-changes.md)
- [Sealing an epoch and activating its successor](roster-seal.md)
- [Changing the parties in one process](roster-epochs.md)
- [Resharing](resharing.md)
- [Resharing inputs](input-resharing.md)

## Faults and slow parties

- [Checkpoints, certificates and handoff](handoff.md)
- [Catch-up after a freeze](catch-up.md)
- [The default committee size](committee-size.md)
- [Committee members on slow links](distant-members.md)
- [The tail: cut links, slow holders and short programs](relay-tail.md)
- [One request table and one failure detector](requests-and-suspects.md)
- [Stalls and slow jobs with dealt randomness](lost-slack.md)
- [A party on a slow link, with dealt randomness](slow-dealers.md)
- [Submissions over a slow link](submissions.md)
- [Uploads that the receivers schedule](upload-scheduling.md)
- [The slow bank's link](slow-bank.md)
- [Filling a slow bank's uplink from the first second](slow-downlink.md)
- [Slow disks](slow-disks.md)

## Speed and memory

- [Where the time goes](where-the-time-goes.md)
- [A trace of each job](job-trace.md)
- [Upgrading one bank at a time](rolling-upgrades.md)
- [The top of the hour](top-of-the-hour.md)
- [Scheduling a burst, with and without faults](scheduling.md)
- [The bytes and hops of a burst at 11 parties](burst-bytes.md)
- [Direct or coded openings](wire-forms.md)
- [The order of a layer's copies](copy-order.md)
- [CPU time and memory of a party](cpu.md)
- [CPU time outside compute tasks](wake-ups.md)
- [The CPU time of a burst's wait](burst-profile.md)
- [Resuming after a total restart](total-restart.md)
- [Allocator settings](allocator.md)
- [One job order and one memory budget](memory-budget.md)
- [Time and memory of 100 parties on one machine](hundred-parties.md)
- [Thirty jobs at a hundred parties](many-jobs-at-a-hundred.md)
- [The hourly load at 100 parties](overload.md)
- [The connections of a submitting client](client-connections.md)
- [The burst on separate machines](separate-machines.md)
- [The time of each command](command-times.md)

## Storage and network

- [Inputs in shared files](input-segments.md)
- [The record store](storage.md)
- [Results as output shares](stored-results.md)
- [Read errors, and repair in chunks](repair.md)
- [Recovery of many retained jobs](retained-jobs.md)
- [What deletes data, or declares it lost](deletion-audit.md)
- [One inventory of what a party needs](inventory.md)
- [Review of segments, result links, the inventory and the reader](review-storage-reader.md)
- [Transport and link emulation](transport.md)
- [Congestion control](congestion-control.md)
- [Packet loss](packet-loss.md)
- [The randomness of TLS](tls-entropy.md)
- [Authenticated relays](authenticated-relays.md)
- [Two processes with one identity](fencing.md)

## Interfaces

- [A pipeline for exports](export-pipeline.md)
- [Metric names](metric-names.md)
- [Reading banks' files](files.md)
- [Totals, units, signs and copies in a bank's file](ordinary-exports.md)
- [Currencies and dates without lists of words](evidence-without-words.md)
- [The workbook reader stays, and its evaluator goes](workbook-reader.md)
- [The HTTP API and the dashboard](http.md)
- [The Python package](python.md)
- [Set-up and operation without a common administrator](deployment.md)

## Code and tests

- [Cutting a party into components](components.md)
- [Splitting the protocol into crates](crates.md)
- [Dependency review](dependency-review.md)
- [Figures of earlier commits](earlier-figures.md)
- [The simulator](simulator.md)
- [The tests on two cores](test-tiers.md)
- [Checking the promises on real processes](promise-check.md)
- [Final check of the promises, from outside](final-check.md)
- [Do the regression tests fail on release 0.1.0?](regression-tests.md)
- [Fault tests that had been loosened](strict-tests.md)
- [The manual's exceptions to the promises](exceptions.md)
- [Following the shortened manual](manual.md)
- [Limits that remain, and whether they must](open-limits.md)
- [What the fixes after 0.4.0 cost](cost-of-fixes.md)
