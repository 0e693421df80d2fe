# Who deals a report's randomness, and where it is kept

## Problem

With [ring inputs](ring-inputs.md) the banks no longer supply permutations, so parties must. No dealer may be waited for, a
rolling restart must not cost the preparation, and no rollback of disks may let it serve two plans.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Where are bundles kept? | On disk. That is 315 MB of synced writes per party for 30 jobs, and a restored disk would bring them back. | In memory. The price: a total restart repeats the preparation, and no layer is committed before the shuffle has ended. |
| What does a new generation do to a running job? | A new engine job per generation. Parties that finish in different ones would need a second rule to converge. | A new attempt. Results of different attempts converge already. |
| Where does a party learn a result's preparation? | From the register. A party could then hold a result that it cannot release. | From the snapshot, under its certificate (format version 2). |
| Push or pull? | Push saves 2 hops for a job that is due at once, but fills a slow party's link. | Pull, through the blob fetcher. |
| How many deal? | n-(2t+1)+t from the start: 24 MB per party instead of 10.5. | t, and spares after 2 s or once the job is due. |
| Dealt randomness? | Keeping the banks' permutations there. A rollback would still reuse them. | The same dealers, with one blob per party. |

## Measurements

One run each. The bytes are from a loaded 32-core machine, and the times from 11 separate machines.

| change | before | after |
| --- | --- | --- |
| ring inputs and dealers, with the old upload path: longest wait of 30 jobs | 21.4 s | 7.4 and 7.8 s |
| no spare dealer for a job that is only queued, and pieces only for a preparation's members: received per job | 45.1 MB | 41.8 MB |

By count a party receives 36.2 MB: 9.5 of bundles, 14.7 for the preparation, 3.8 of inputs and 8.2 after due. The rest is
mostly layers in the direct form, which save hops. So the target of 36 MB needs smaller bundles, which cost 3 rounds.

A party peaks at 1.12 to 1.17 GB with 30 jobs, against a target of 1 GB. The cached masks of the preparations take up to 170 MB.
Deriving them again costs about 27 ms per job and party after due, or 0.3 s of the wait by count, so they stay. With 300 open jobs, 38 were
prepared, and a party held 1.17 GB.

## Mistakes

- A key rotation at first replaced every open preparation. `chaos` found a job that took 4.1 s instead of 0.4 s because the keys
  changed 1.7 s before it was due. Moving the rotation off the hour only hid that. A job now closes with its claim's epoch.
- The spare dealers' timer ran while a job's bundles were merely queued behind 29 others, so each party fetched a spare bundle per job.
- A preparation's pieces went to all parties, and filled the link of one that would never get the bundles.
- A party kept asking for a preparation that its peers had dropped, and that request held its whole catch-up window.
- The engine and the preparations each have a memory budget and an order. With room for one job, each could choose another one,
  and 13 of 40,000 simulator seeds never ended.
- Results of 0.1.0 carry masks of the old preparation, so its digest must still be derived from the plan. Releasing one
  panicked the party until the test on stored data showed it.
