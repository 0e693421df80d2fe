# Programs that cannot fit

## Problem

A valid program of 7 kB, with 120 `take` operations on a view of 2^24 elements, took 7.7 GB and 28 s in
`program inspect`, and parties build the same stage. The planner counted a view once for the whole program and never
for a stage, although each stage builds all the views that it reads.

Small programs of other shapes showed more causes. Peak memory of `program inspect`, one run each:

| program | before | after |
| --- | --- | --- |
| 120 gathers of 2^24 elements | 7,694 MB | refused, 14 MB |
| slices of 14 transposes of 2^24 elements | 13 MB, but 2.0 GB at a party | refused |
| a chain of 400,000 XOR gates | 3,818 MB, and 4.0 GB at a party | 156 MB |
| a chain of 1,000,000 AND gates | refused after 749 MB | refused after 54 MB |

The XOR chain was a wrong guess: the number of nodes was not the cause. Fusion merges a sum into its only reader, and
each merged sum kept its up to 256 terms. They are now freed, which leaves the stage unchanged.

## Options

| option | outcome |
| --- | --- |
| Build every stage during validation, and use the exact memory estimate | Rejected: building is the step that takes the memory. |
| Count views when stages are cut, or lower `take` without an index list | Rejected: it changes the stages of running jobs, and one task can still read any number of views. |
| Sum the sizes of each stage's tasks and views from the plan, and limit the sums | Chosen. It takes time per task, not per element, and stops at the first excess. |

The sum is close for the worst shape (1.9 GiB for the transposes above) and too high for most. The limit of 1.5 GiB
admits an element-wise operation on the largest arrays, so it is above the default memory budget, under which the first
job always runs. A stage's memory estimate now includes its index lists.
