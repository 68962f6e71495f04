# Where the time goes at full size

## The question

On one machine, a killed worker's cores go to the survivors, every round trip takes microseconds, and 72 workers are the most that fit.
So these need many machines: with 300 workers, 2 billion files and 1.2 million operations/s, how far are the cold start, a steady request
and the recovery from a zone's loss from the hardware's limits? Do the machines compute, send or wait meanwhile, and which are last?
The earlier run of that size ([whole-target](whole-target.md)) kept no figures for single machines.

A run with 27 workers comes first. It shows whether three workers can share a machine of eight cores, which would take 1,200 cores
for the full size instead of 1,700.
