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

Both sides are saturated there, so the CPU time per byte has not grown. That does not rule out a limit on concurrency which shows only with more cores.
The suspect is that the ranks now read from the two workers of their zone, and not from six. A run with four cores each and `--zones 1` would test it.
