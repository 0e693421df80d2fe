# A pipeline for exports

## Problem

`audit export` wrote 27 jobs per second while the parties idled. It read a page of 16 jobs, then their definitions and programs, then the same again with their results, and only then the next page.

## Options

| option | why not, or why |
| --- | --- |
| A larger constant page | 256 results with all totals, or 256 different long lists, take many GB. On 1 Mbit/s, 256 results from 11 parties exceed the timeout. |
| A stream with a weighted semaphore | The lines must be in order, so a permit is held until its line is written. A failed call must also be repeatable, which needs the state outside the stream. |
| **Two stages, and batches by weight** | The next page and its programs are read while the results of the current one arrive. A batch has up to 256 small reports, or 16 large items as before. Pages double while a step takes under 2 s. |

By count a step takes about 0.6 s on links of 20 to 150 ms, which gives 400 jobs per second. **That is not measured.** The only run exported 1,200 jobs in 30 s on a host with a load of 300.
