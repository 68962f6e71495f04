# The checks outside CI, on the last fixes

They ran on one virtual machine, beside other tests on its other cores. Every run is listed. After `cfb4837`, only Python's local caches and a stopping worker's wait changed.

| Check | Commit | Result |
|---|---|---|
| 100,000 simulator seeds | `7cfd35c`, the last change of the protocol | No failure |
| 210 mutations | The same, but 51 of membership at `776716a` | All caught. Two no longer compiled, and were corrected first |
| `TestUpgrade` from `64f86ac` and `39ab335` | `cfb4837` | Passed |
| A tester's own record of every interface: 115,000 operations and 91 faults | `cfb4837` | No violation of P1 to P6. The read guard missed 23 refusals and made 25 needless ones, each within 1 s of a ring change |
| `TestLongRun -long 15m`, on 12 cores | `cfb4837` | **Failed** 2 of 79 faults, which were 22 s apart: cached reads waited 5 s for a paused and a killed store, against 1 s. The rate of reads had fallen to a fifth, for an unknown reason. No violation |
| The mount's differential test with 200 seeds | `cfb4837` | Stopped for lack of time at seed 56, without a verdict |
| `TestFaultCosts`, `TestFullLoad`, fuzzing, Ceph, Kubernetes, systemd, fsspec 2025.3 | | Not run |

## The audit

All runs had `-all-interfaces`. None had a violation of P1 to P6 or a needless refusal. The numbers count requests that failed although the fault should not have affected them.

| Scenario | `cfb4837`, 8 cores | `cfb4837`, 12 cores | `776716a`, 9 cores |
|---|---|---|---|
| `general`, `takeover`, `overlap`, `prefixes` | Passed | | |
| `pipelines -partitions` | **9,141** | Passed | |
| `ordered` | **218** | **140** | **261** |
| `rolling` | **1,478** | **847** | **2,968** |
| `overload` | **2,883** | **1,959** | **739** |

- In `rolling` and `overload`, the printed failures are mostly refusals by admission, in `overload` also without a fault. That resembles [an overload of the CPU](refusals-after-audit-overload.md), but was not traced.
- In `ordered`, writes on the mount queued for up to 97 s. The printed failures are reads that share a deadline of 45 s with the write before them, and failed at once.
- These three passed at `208dc61`, before `64f86ac`. They were not run on `64f86ac` here, so a fix since then can be the cause. No fix was attempted, and no limit was changed.
