# Where the time goes

## Question for separate machines

The runs of release 0.5.0 on separate machines timed the phases from logs. They had no usable disk counters, and could not say for what a job waited.
One host cannot answer that: its emulated links hide the slow bank's queueing, and its parties share cores. So, with `job trace` on otherwise unchanged code:
for what do 30 jobs wait, with and without the customer's faults, and for what do 300 jobs and 5,000,000 rows? Eleven parties and the risk desk suffice.
