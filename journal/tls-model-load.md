# The cached model load with TLS

[The figures of 0.2.0](final-figures.md) have 3.5 s against 2.3 s for 0.1.0, with four cores each for the workers and the clients. **Nothing was changed for it,** because it did not
repeat with two cores each, at half scale, on a busy machine:

```sh
ringcache bench training --tls --workloads model-tensors --interfaces native --worker-cores 0-1 --client-cores 2-3 \
    --scale 0.5 --memory-limit 1GiB --disk-limit 0
```

| Warm, seven alternating pairs | 0.1.0 | Now |
|---|---|---|
| Stall, s | 2.07, 2.27, 3.67, 3.60, 2.81, 2.31, 2.10 | 2.05, 2.01, 2.81, **4.02**, 2.53, 2.29, 1.91 |
| Worker CPU-seconds per GB | 0.95, 1.06, 1.63, 1.45, 1.32, 1.02, 0.93 | 1.01, 0.96, 1.29, 1.53, 1.13, 1.11, 0.88 |

Both sides are saturated there, so the CPU time per byte has not grown.

I suspected a limit on concurrency that shows only with more cores, since the ranks now read from the two workers of their zone, and not from six. **That guess was wrong.**
These are alternating runs at full scale with four cores each, on a machine of 32 cores whose vCPUs waited 17 to 105 s per run for their host:

| Stall, s | 0.1.0 | Now |
|---|---|---|
| Warm | 2.78, 3.28, 3.37 | 2.92, 3.04, 3.29 |
| Warm, with `--zones 1` | 2.83, 3.23, 3.49 | 3.18, 3.34, 3.62 |
| Cold | 10.4, 8.1, 9.9 | 3.8, 4.5, 4.6 |

0.2.0 itself was not run, so it is unknown whether a later change closed the gap.
