# The full size, after the changes to recovery

## The questions

[The last run](many-machines.md#the-full-rate) took 53 s to recover from a zone's loss, kept a stalled machine, and lost 22 workers without a fault. Since then, views, reopenings, the rules for slowness,
the serving path and the clients' connections have changed. Each change was measured on at most 90 real workers, or in the simulator, and no smaller ring has yet predicted the recovery of 300.

1. How far are the cold start, a tenth's loss, a stalled machine and a zone's loss from their limits now, and what does the ring wait for in each?
2. Does a worker still leave in five steady minutes, and does its machine confirm the logged cause?
3. What does an operation cost with TLS, in CPU time and latency, from 85 clients and from thousands?

They need 300 workers with their own cores and links, so one run at full size, with [the project's scripts](many-machines.md#scripts-for-the-full-size).
