# The training benchmark, and where the time goes for bytes

Users wait for stalled steps, model loads and checkpoints. The existing scenarios measured request rates and single streams through two of the four
interfaces, so none of those waits had a figure. `ringcache bench training` measures them. Its workloads were written down before its first run, and have not changed since.

## The workloads and their scaling

The shapes are MLPerf Storage's. Its rule, 500 steps and five times the clients' memory, needs terabytes. Here each dataset has about 2 GB, so that it fits
the memory of one zone's two workers. File sizes, reader counts and the rate per accelerator are kept, and steps are cut. `--scale` multiplies the steps.

| Workload | Published | Here | Changed |
|---|---|---|---|
| `unet3d` (H100) | 146.6 MB ± 68.3; 7 per 323 ms; 4 readers | 2 ranks, 8 steps of 1 file per 46 ms | A batch of 7 is 1 GB. Sizes are uniform with that mean and deviation |
| `retinanet` (B200) | 322,957 B; 24 per 47.55 ms; 8 readers | 8 ranks, 32 steps | |
| `cosmoflow` (H100) | 2.83 MB ± 0.07; 1 per 3.5 ms; 4 readers | 4 ranks, 128 steps | |
| `resnet50` (H100) | 1,251 records of 114,660 B; 400 per 224 ms; 8 readers | 2 ranks, 25 steps per 28 ms, in calls of 256 KiB | Each rank has the rate of eight accelerators; else one file per reader would last 5.6 s |
| `checkpoint` | 105 GB from 8 processes, with `fsync` | 8 ranks, 205 MB each, in calls of 8 MiB | 1/64 of the size, and one checkpoint instead of ten |
| `model`, `model-tensors` | Not in MLPerf | 8 ranks each read 0.97 GB: 8 layers with the tensors of Llama 3.2 1B | In file order, or by module, which jumps within each layer. The mount maps the file, as safetensors does |

A DataLoader's readers run two batches ahead each, and `resnet50` two in all. With 8 steps, `unet3d` requests everything at once, so its stall is the time to deliver.
MLPerf's utilization omits the first step. In so short a run that rewards a client that is slow to start (`resnet50` straight from the store has 100%), so the **stall**,
which includes the first wait, is the figure to compare.

## Design

| Choice | Why, and what was rejected |
|---|---|
| Each rank is a process that only executes requests and returns CRC-32s. One coordinator has the schedule, the barrier and the verification | With goroutines for ranks, they would share one client, and hide what several copies per host cost. A schedule inside each rank would be written twice, in Go and Python |
| Checksums are verified after the phase | Python has no fast generator of the expected bytes. The cost is in the clients' CPU time: `zlib.crc32` ran at 1.9 GB/s, so 0.5 s per GB in Python, and far less in Go |
| A new cluster for each workload and interface, and new clients for each phase | No result depends on an earlier one's eviction, and a warm phase cannot come from the client's page cache. The price: a cold phase includes the workers' first touch of their memory |
| All clients are on one host in one zone | The workers' counter of sent bytes then gives the bytes from other zones. It also counts bytes between workers, so it is an upper bound. Simulated hosts on one machine could share memory that real ones cannot |
| The direct client is the AWS SDK with 32 ranges of 4 MiB and 32 parts of 8 MiB per file, read-ahead, `If-Match` and unsigned payloads | The gateway gets the same client, since a user changes only the URL |
| Python uses `Client.read_batch`, `open` and `create` in forked readers | These are the calls of the datasets and of fsspec, without an import of PyTorch in each rank of each phase. A prefetch that exists only in a dataset class does not show here |
| The rank's package imports only the public client | `scripts/build-for-bench.sh` compiles it in another release's tree, whose protocol this build refuses. The first try failed on `Writer.Commit`, which e32fee3 lacks |
| The clusters of one workload start together | e32fee3 waits 12 s for its first ring. The waiting clusters' idle workers share the cores, equally for every build |

With `--tls`, every connection to a worker is encrypted. The emulator has no TLS, and neither has the hop to a gateway on the same host.

## Baseline

An idle 32-core machine, loopback with BBR. Three runs at a time, each with four cores for the six workers, four for the clients and two for the emulator.
The builds alternated. The time allowed only two rounds, and one with TLS for four workloads. Every byte was right.

**Stall in seconds.** The two builds have the same data path, so their differences show the noise: about 20%, and up to 3 times in a few runs of the first round.

| Workload | Interface | Cold: e32fee3 | 8dba8e2 | With TLS | Warm: e32fee3 | 8dba8e2 | With TLS |
|---|---|---|---|---|---|---|---|
| `unet3d` | Store | | 0.62, 0.69 | | | | |
| | Native | 6.52, 2.13 | 2.26, 2.02 | 2.43 | 0.29, 0.29 | 0.28, 0.28 | 0.58 |
| | Gateway | 2.41, 2.06 | 2.38, 2.15 | 2.57 | 0.61, 0.68 | 0.83, 0.77 | 0.92 |
| | Mount | 2.06, 2.43 | 2.59, 2.26 | 2.29 | 0.71, 0.70 | 0.97, 0.80 | 1.00 |
| | Python | 2.97, 2.71 | 2.68, 2.97 | 2.59 | 1.67, 1.80 | 1.34, 1.55 | 1.32 |
| `retinanet` | Store | | 1.80, 1.60 | | | | |
| | Native | 2.12, 2.11 | 2.16, 2.10 | 2.21 | 0.19, 0.19 | 0.14, 0.17 | 0.37 |
| | Gateway | 2.35, 2.29 | 3.17, 2.07 | 2.27 | 0.41, 0.40 | 0.52, 0.46 | 0.48 |
| | Mount | 3.42, 2.97 | 2.81, 2.77 | 3.21 | 0.56, 0.45 | 0.63, 0.66 | 0.57 |
| | Python | 5.05, 1.56 | 2.02, 1.45 | 1.63 | 0.64, 0.69 | 3.11, 0.70 | 0.92 |
| `cosmoflow` | Store | | 1.51, 1.46 | | | | |
| | Native | 1.76, 2.00 | 1.74, 1.80 | | 0.01, 0.01 | 0.01, 0.02 | |
| | Gateway | 1.96, 1.70 | 1.83, 1.81 | | 0.12, 0.12 | 0.07, 0.14 | |
| | Mount | 2.20, 1.97 | 1.71, 1.78 | | 0.31, 0.22 | 0.16, 0.29 | |
| | Python | 2.23, 1.94 | 1.76, 2.04 | | 0.51, 0.28 | 0.41, 0.35 | |
| `resnet50` | Store | | 0.85, 0.85 | | | | |
| | Native | 2.29, 1.96 | 1.79, 1.57 | | 0.14, 0.10 | 0.09, 0.11 | |
| | Gateway | 2.97, 2.52 | 2.37, 2.07 | | 1.26, 1.34 | 1.16, 0.96 | |
| | Mount | 1.54, 1.87 | 1.93, 1.60 | | 0.39, 0.25 | 0.29, 0.26 | |
| | Python | 1.85, 1.51 | 1.94, 1.86 | | 0.60, 0.31 | 0.47, 0.50 | |
| `model` | Store | | 2.96, 2.38 | | | | |
| | Native | 4.83, 2.18 | 3.39, 2.06 | 3.06 | 1.93, 1.31 | 2.03, 1.33 | 2.51 |
| | Gateway | 3.77, 3.16 | 3.55, 3.20 | 3.92 | 3.33, 3.12 | 3.11, 2.85 | 3.59 |
| | Mount | 4.00, 2.70 | 2.73, 2.58 | 3.76 | 3.07, 2.42 | 2.40, 2.30 | 3.61 |
| | Python | 3.71, 4.11 | 3.71, 3.79 | 4.50 | 3.66, 3.07 | 3.59, 3.31 | 4.64 |
| `model-tensors` | Store | | 5.09, 4.88 | | | | |
| | Native | 7.90, 5.85 | 8.07, 5.81 | 6.34 | 1.79, 1.19 | 1.66, 1.24 | 2.33 |
| | Gateway | 7.19, 5.87 | 7.27, 5.75 | 6.75 | 3.68, 2.89 | 3.83, 2.96 | 3.62 |
| | Mount | 6.07, 6.05 | 6.70, 6.32 | 5.35 | 1.50, 1.52 | 1.74, 1.26 | 1.69 |
| | Python | 8.48, 7.62 | 8.18, 7.97 | 8.58 | 7.21, 6.36 | 8.21, 6.45 | 5.96 |
| `checkpoint`: save; reload | Store | | 3.16, 2.42 | | | 0.76, 0.76 | |
| | Native | 2.94, 2.62 | 2.70, 2.77 | | 1.61, 1.91 | 1.78, 1.61 | |
| | Gateway | 2.95, 2.48 | 2.74, 2.72 | | 1.91, 1.77 | 1.72, 1.64 | |
| | Mount | 3.44, 3.24 | 3.65, 3.40 | | 1.96, 1.54 | 1.88, 1.57 | |
| | Python | 2.63, 2.42 | 2.65, 2.62 | | 2.11, 1.76 | 1.73, 1.79 | |

No cold phase is reliably faster than the store alone. Between 58% and 79% of the workers' bytes come from other zones.

## Where the time goes

8dba8e2, medians. The **limit** is the longest of the accelerators' computation, the store's latency for the workload's readers (20 ms, and 90 MB/s per request),
and the CPU time at the measured rooflines: 2.9 GB per CPU-second to send, 1.5 to fill, 8.1 to receive, 18 to copy on one host, and the emulator's own time.
The **busy** columns are CPU time over the cores' time, so the rest is waiting. In parentheses is the kernel's part of the CPU time: sockets, copies, page faults and file writes.

| Phase | Seconds | Limit | Half, 90%, all ranks done | Workers busy | Clients busy | Emulator busy | To disk, GB | Bound by |
|---|---|---|---|---|---|---|---|---|
| `unet3d` cold, native | 2.51 | 0.64 | 2.37, 2.38, 2.38 | 88% (85%) | 15% (60%) | 26% | 2.5 | The fill: 3.5 CPU-seconds per GB |
| `unet3d` warm, native | 0.65 | 0.37 | 0.34, 0.41, 0.41 | 50% (92%) | 50% (62%) | | | The first file shares the cores with the prefetched ones |
| `unet3d` warm, Python | 1.81 | 0.41 | 1.33, 1.64, 1.64 | 25% (83%) | 80% (71%) | | | Copies and new memory in the clients |
| `retinanet` cold, native | 3.65 | 2.3 | 3.20, 3.38, 3.38 | 73% (63%) | 18% (58%) | 25% | 2.0 | The store's latency, and 1.7 ms of worker CPU per file |
| `retinanet` warm, mount | 2.17 | 1.52 | 1.74, 1.76, 1.76 | 24% (76%) | 73% (71%) | | | 1 ms of client CPU per file |
| `cosmoflow` cold, native | 2.22 | 1.65, with one request per file | 2.18, 2.21, 2.21 | 60% (81%) | 12% (64%) | 20% | 1.4 | Waiting for 16 requests at 90 MB/s |
| `resnet50` cold, native | 2.38 | 0.70 | 2.30, 2.31, 2.31 | 84% (83%) | 19% (56%) | 29% | 2.3 | The fill |
| `resnet50` warm, gateway | 1.76 | 0.70 | 1.68, 1.68, 1.68 | 21% (80%) | 65% (76%) | | | The client's read-ahead of 2 GB precedes the first step |
| `model` cold, native | 2.73 | 0.83; 0.35 with one copy per host | 2.68, 2.73, 2.73 | 77% (87%) | 56% (51%) | 13% | 1.0 | Eight copies, and the fill |
| `model` warm, mount | 2.35 | 0.67; 0.14 with one copy | 2.33, 2.35, 2.35 | 50% (87%) | 83% (71%) | | | Eight copies through FUSE |
| `model-tensors` cold, native | 6.94 | As `model` | 6.93, 6.94, 6.94 | 47% (92%) | 17% (63%) | 6% | 1.0 | Waiting: 56 large tensors in turn, 120 ms each |
| `model-tensors` warm, Python | 7.33 | 1.3, of which 1.0 is the checksum | 7.02, 7.33, 7.33 | 27% (85%) | 89% (67%) | | | 3.4 CPU-seconds per GB in the clients |
| `checkpoint` save, native | 2.74 | 2.4 | 2.66, 2.74, 2.74 | 52% (75%) | 26% (79%) | 89% | 0.8 | **The emulator's two cores** |
| `checkpoint` save, mount | 3.53 | 2.4 | 3.02, 3.53, 3.53 | 38% (70%) | 25% (86%) | 69% | 0.1 | The same, after the spool |
| `checkpoint` reload, native | 1.69 | 0.14 if cached | 1.63, 1.69, 1.69 | 89% (87%) | 22% (53%) | 33% | 1.6 | A fill of all bytes from the store |

No phase read from disk. The ranks finish within 6% of each other except in the warm `unet3d` and the mount's save, so the losses are in the mean and not in a tail.
A fill costs twice what the earlier measurement on a running worker gave (1.7 CPU-seconds per GB), and most of it is the kernel's. The first touch of a new worker's memory is the likely reason; it was not profiled.

**A mistake in this setup:** the emulator needs 3 CPU-seconds for each GB that it stores, so on two cores it set the time of every save, and of the direct model loads.
A comparison of saves needs about twelve cores for it: leave the command unpinned, and give only `--worker-cores` and `--client-cores`.

## After the work on bytes: e96c0ae against e32fee3

The idle machine was not free, so this is a smaller comparison, and **its seconds cannot be compared with the baseline's**. The six workers, the clients and the emulator
shared four cores of a busy machine, at half scale. The builds alternated, three times each, and the store alone ran with the new build. Every byte was right.
An earlier round is discarded, because a test suite ran on the same cores. The gateway, Python, TLS, `cosmoflow`, `resnet50` and `model` were not measured.

```sh
taskset -c 23-26 ringcache bench training --workloads WORKLOAD --interfaces store,native,mount --scale 0.5 [--binary OLD --rank-binary OLD_RANK]
```

**Stall in seconds, of every run.** Ratios are of medians. A warm phase is compared with the store's only phase. CPU time is the median of all processes' sum.

| Phase | Interface | e32fee3 | Now | Over e32fee3 | Over the store | CPU-seconds: e32fee3; now |
|---|---|---|---|---|---|---|
| `unet3d` cold | Store | | 0.32, 0.35, 0.33 | | | 1.3 |
| | Native | 1.49, 1.65, 1.48 | 1.33, 1.38, 1.29 | 0.89 | 4.01 | 5.8; 4.9 |
| | Mount | 1.91, 2.09, 1.65 | 1.46, 1.60, 1.79 | 0.84 | 4.85 | 7.3; 6.2 |
| `unet3d` warm | Native | 0.28, 0.35, 0.29 | 0.27, 0.29, 0.29 | 0.98 | 0.87 | 1.2; 1.1 |
| | Mount | 0.76, 0.69, 0.70 | 0.69, 0.71, 0.79 | 1.02 | 2.16 | 2.6; 2.7 |
| `retinanet` cold | Store | | 1.27, 1.03, 1.00 | | | 3.6 |
| | Native | 2.68, 1.91, 1.95 | 3.39, 2.32, 2.41 | 1.24 | 2.34 | 8.8; 10.6 |
| | Mount | 3.40, 2.93, 2.97 | 3.29, 2.70, 2.94 | 0.99 | 2.86 | 12.4; 12.4 |
| `retinanet` warm | Native | 0.30, 0.28, 0.31 | 0.30, 0.26, 0.25 | 0.88 | 0.26 | 1.6; 1.5 |
| | Mount | 1.23, 0.69, 0.81 | 1.22, 0.72, 0.66 | 0.89 | 0.70 | 4.5; 4.4 |
| `model-tensors` cold | Store | | 2.47, 2.74, 2.43 | | | 5.7 |
| | Native | 3.29, 3.23, 3.24 | 1.95, 1.78, 1.72 | 0.55 | 0.72 | 7.9; 5.8 |
| | Mount | 3.22, 4.45, 3.70 | 2.23, 2.40, 2.17 | 0.60 | 0.90 | 9.1; 6.1 |
| `model-tensors` warm | Native | 1.04, 1.23, 1.09 | 1.08, 1.00, 1.05 | 0.97 | 0.43 | 4.1; 3.9 |
| | Mount | 1.72, 2.19, 1.59 | 1.84, 1.64, 1.24 | 0.96 | 0.67 | 4.8; 4.7 |
| `checkpoint` save | Store | | 1.13, 1.21, 1.16 | | | 3.7 |
| | Native | 1.99, 2.33, 2.37 | 1.77, 2.10, 2.24 | 0.90 | 1.82 | 8.6; 8.0 |
| | Mount | 3.03, 3.43, 3.39 | 3.63, 3.57, 3.50 | 1.05 | 3.09 | 10.2; 12.0 |
| `checkpoint` reload | Store | | 0.70, 0.70, 0.77 | | | 2.5 |
| | Native | 1.35, 1.61, 1.74 | 0.35, 0.34, 0.37 | 0.22 | 0.51 | 6.0; 1.4 |
| | Mount | 1.68, 1.81, 1.78 | 0.62, 0.70, 0.65 | 0.37 | 0.93 | 6.5; 2.4 |

The goal, half of e32fee3's stall, is met only by the reload of a checkpoint.
The bytes from other zones fell from 65-75% to 0% in every read phase. The emulator competes for the cores, which favors the cache where the store alone sends more bytes: warm phases, model loads and the reload.

**Slower than e32fee3:** `unet3d` warm on the mount (1.02, ranges overlap); `retinanet` cold natively (1.24, slower in each of the three pairs); `checkpoint` save on the mount (1.05, every run above every old one).

### Where the time goes now

Medians. The **limit** is the longest of the computation, the store's latency, and a quarter of the CPU time at the baseline's rooflines, with one copy per host and the emulator's own time.
Each group's column is its share of the same four cores, with the kernel's part in parentheses. The rest is waiting, or other processes.
The last column is inferred from these shares. Nothing was profiled.

| Phase | Seconds | Limit | Half, 90%, all ranks done | Workers | Clients | Emulator | Store requests | Bound by |
|---|---|---|---|---|---|---|---|---|
| `unet3d` cold, native | 1.51 | 0.41 | 1.34, 1.37, 1.37 | 63% (82%) | 10% (60%) | 8% | 204 | The fill |
| `unet3d` cold, mount | 1.79 | 0.43 | 1.57, 1.67, 1.67 | 55% (84%) | 26% (83%) | 7% | 237 | The fill |
| `unet3d` warm, native | 0.47 | 0.18 | 0.23, 0.29, 0.29 | 30% (81%) | 27% (69%) | 0% | 0 | The first file shares the cores with prefetched ones |
| `unet3d` warm, mount | 0.90 | 0.18 | 0.62, 0.71, 0.71 | 23% (78%) | 52% (89%) | 0% | 0 | The clients' kernel time |
| `retinanet` cold, native | 3.17 | 1.13 | 2.81, 2.85, 2.85 | 59% (55%) | 17% (50%) | 8% | 3078 | Worker CPU: over 2 ms per file |
| `retinanet` cold, mount | 3.70 | 1.13 | 3.29, 3.35, 3.35 | 48% (56%) | 28% (69%) | 7% | 3160 | The same, and the mount's CPU |
| `retinanet` warm, native | 1.03 | 0.76 | 0.36, 0.37, 0.37 | 16% (77%) | 21% (57%) | 0% | 0 | The first step |
| `retinanet` warm, mount | 1.48 | 0.76 | 1.11, 1.11, 1.11 | 14% (69%) | 59% (74%) | 0% | 0 | Client CPU: over 1 ms per file |
| `model-tensors` cold, native | 1.78 | 0.27 | 1.74, 1.78, 1.78 | 47% (83%) | 31% (56%) | 5% | 91 | Eight copies, and the fill |
| `model-tensors` cold, mount | 2.23 | 0.25 | 2.23, 2.23, 2.23 | 24% (73%) | 42% (64%) | 3% | 99 | Eight ranks that map the file, and the fill |
| `model-tensors` warm, native | 1.05 | 0.11 | 1.05, 1.05, 1.05 | 44% (85%) | 49% (61%) | 0% | 0 | Eight copies |
| `model-tensors` warm, mount | 1.64 | 0.12 | 1.64, 1.64, 1.64 | 12% (62%) | 60% (62%) | 0% | 0 | Client CPU, although the workers send one copy |
| `checkpoint` save, native | 2.10 | 1.01 | 2.02, 2.10, 2.10 | 41% (73%) | 18% (68%) | 37% | 120 | The workers' and the emulator's CPU |
| `checkpoint` save, mount | 3.57 | 1.07 | 3.41, 3.57, 3.57 | 40% (77%) | 21% (93%) | 23% | 169 | The same, with more worker CPU |
| `checkpoint` reload, native | 0.35 | 0.10 | 0.34, 0.35, 0.35 | 41% (72%) | 55% (57%) | 1% | 8 | CPU of both sides |
| `checkpoint` reload, mount | 0.65 | 0.11 | 0.63, 0.65, 0.65 | 24% (77%) | 70% (88%) | 0% | 8 | The clients' kernel time |

### The remaining gaps, worst first

1. **The cold fill.** `unet3d` still stalls about four times as long as with no cache. The workers take over 3.5 CPU-seconds per GB, four fifths of it in the kernel, against a roofline of 1.0 to fill and send.
   Profile the first touch of memory and the write to the disk tier.
2. **Cold small files.** `retinanet` stalls over twice as long as with no cache, and takes three times the CPU. The client's zone has two of the six workers, and they now do all fills.
3. **The save.** It is slower than the store alone, and the mount's takes more worker CPU than at e32fee3. The workers now write every byte to disk, which buys the fast reload.
   The emulator shared the cores, so measure the save with twelve cores for it first.
4. **Warm model loads** are at about ten times their limit or more. Native ranks still take eight copies from the workers. The mount takes one, and its clients spend more CPU than the native ones.
5. **Warm reads on the mount** take over twice the native stall, and have hardly changed.
6. **Repeat this on an idle machine,** at full scale, with every workload and interface, and with TLS.

## On an idle machine, at 7ba2df6

An idle 32-core machine, full scale, no TLS. The workers and the clients had four cores each, and the emulator two to four, or twelve for `checkpoint`. Up to three workloads ran at once, each on its own cores.
The builds alternated three times. The time allowed one round of `cosmoflow` and `resnet50`. No run failed or returned a wrong byte.

**Stall in seconds, e32fee3 / 7ba2df6.**

| Phase | Store | Native | Gateway | Mount | Python |
|---|---|---|---|---|---|
| `unet3d` cold | 0.64 0.52 0.48 | 9.08 2.30 2.16 / 1.34 1.41 1.30 | 2.19 1.98 2.13 / 1.81 1.59 1.48 | 3.43 1.86 2.25 / 1.61 1.52 1.50 | 2.70 2.00 2.62 / 1.94 1.65 1.83 |
| `unet3d` warm | | 0.28 0.21 0.23 / 0.26 0.26 0.18 | 0.72 0.94 0.64 / 0.68 0.64 0.74 | 1.18 0.53 0.68 / 0.78 0.55 0.58 | 1.59 1.25 1.32 / 1.19 0.92 1.14 |
| `retinanet` cold | 1.65 1.72 1.59 | 8.44 1.98 1.99 / 2.32 2.16 2.25 | 2.27 2.20 2.03 / 2.15 2.59 2.40 | 3.19 2.73 2.82 / 2.77 2.20 2.17 | 1.99 1.13 1.46 / 2.05 2.07 1.99 |
| `retinanet` warm | | 0.26 0.15 0.17 / 0.16 0.14 0.15 | 0.40 0.34 0.40 / 0.36 0.33 0.38 | 0.89 0.41 0.40 / 0.42 0.36 0.39 | 0.86 0.64 0.61 / 0.49 0.75 0.53 |
| `cosmoflow` cold | 1.40 | 1.82 / 1.91 | 2.09 / 1.74 | 2.07 / 1.69 | 2.14 / 1.90 |
| `cosmoflow` warm | | 0.02 / 0.02 | 0.06 / 0.17 | 0.15 / 0.09 | 0.22 / 0.34 |
| `resnet50` cold | 0.64 | 1.23 / 1.21 | 1.85 / 1.54 | 1.34 / 1.27 | 1.47 / 1.08 |
| `resnet50` warm | | 0.08 / 0.09 | 0.89 / 0.92 | 0.17 / 0.12 | 0.31 / 0.24 |
| `model` cold | 1.62 1.60 1.60 | 2.10 2.11 2.00 / 2.14 1.88 1.84 | 3.03 3.04 2.66 / 2.21 2.22 2.29 | 2.45 2.44 2.23 / 1.54 1.66 1.43 | 3.15 3.34 3.23 / 3.01 3.00 2.70 |
| `model` warm | | 1.56 1.62 1.26 / 1.33 1.28 1.19 | 2.90 2.70 2.59 / 2.10 2.23 2.10 | 1.87 2.21 2.16 / 1.00 0.86 0.86 | 2.53 2.76 2.47 / 2.90 2.60 2.54 |
| `model-tensors` cold | 4.81 4.74 4.62 | 9.26 5.97 5.71 / 2.32 1.86 2.08 | 5.82 6.00 5.73 / 2.57 2.78 2.38 | 6.55 5.69 6.30 / 1.87 1.79 1.68 | 8.23 7.34 7.29 / 3.85 4.01 3.79 |
| `model-tensors` warm | | 1.40 1.27 1.36 / 1.53 1.17 1.19 | 2.70 2.43 2.37 / 2.05 2.03 1.67 | 1.65 1.20 1.14 / 1.21 1.13 1.07 | 5.37 4.79 4.58 / 3.02 3.42 2.73 |
| Save | 0.52 0.59 0.68 | 1.01 1.19 1.17 / 1.26 1.23 1.26 | 1.14 1.05 1.15 / 1.26 1.11 1.04 | 2.24 2.18 2.36 / 1.99 2.04 1.78 | 1.30 1.41 1.29 / 1.37 1.33 1.15 |
| Reload | 0.56 0.68 0.58 | 1.35 1.57 1.71 / 0.78 0.90 0.70 | 1.72 1.45 1.51 / 0.81 0.88 0.87 | 1.55 1.68 1.58 / 0.58 0.62 0.52 | 1.78 1.88 1.69 / 0.69 0.66 0.60 |

Only the cold load by tensors (0.28 to 0.52 of e32fee3) and the reload (0.37 to 0.58) are near or under half. **Slower than e32fee3:** cold `retinanet` natively and through the gateway (13% and 9%) and in Python (40%),
and the native save (8%). At most 3% of the bytes that were read came from other zones. The store alone still wins every cold training phase, and the save.

Where the time goes, in the medians. The limits are those of the baseline's table, except the save's, which is the store's own time. Busy is CPU time over the four cores' time.

| Phase | Seconds | Limit | Half, 90%, all ranks done | Workers busy (kernel's part) | Clients busy | Bound by |
|---|---|---|---|---|---|---|
| `unet3d` cold, native | 1.71 | 0.64 | 1.59, 1.60, 1.60 | 79% (87%) | 18% | The fill: 2.2 CPU-seconds per GB, with every byte written to disk |
| `retinanet` cold, native | 3.77 | 2.3 | 3.30, 3.39, 3.39 | 72% (61%) | 25% | The store's latency, and 1.8 ms of worker CPU per file |
| `model` warm, native | 1.28 | 0.67 | 1.24, 1.28, 1.28 | 76% (92%) | 94% | Eight copies |
| `model` warm, Python | 2.60 | 1.3 | 2.53, 2.60, 2.60 | 38% (92%) | 99% | Eight copies, and 1.3 CPU-seconds per GB in the clients |
| `model` warm, mount | 0.86 | 0.14 | 0.86, 0.86, 0.86 | 17% (83%) | 96% | The ranks' own reads of the page cache |
| Save, native | 1.26 | 0.59 | 1.22, 1.26, 1.26 | 89% (73%) | 46% | 2.7 worker CPU-seconds per GB, and 1.8 GB written to disk |
| Save, mount | 1.99 | 0.59 | 1.95, 1.99, 1.99 | 63% (72%) | 29% | Neither side's CPU; not profiled |
| Reload, native | 0.78 | 0.14 | 0.76, 0.78, 0.78 | 96% (83%) | 38% | The workers write 1.2 GB of the save to disk meanwhile |

There is no tail. The busy side is the workers' kernel time wherever bytes go to disk, so the next step is to take that write out of the reader's and the writer's time. Cold `cosmoflow` on the mount still took 2.9 store requests per file.

## With huge pages and queued disk writes

The disk write was not the bottleneck: [the allocation of pages](huge-page-arena.md) was. The same machine type and cores as above, full scale, no TLS, after 48 GiB had been touched and freed.
The time allowed two alternating rounds, and **the host was contended**: its CPUs waited 300 s in a run of 380 s, and the first round is slow for both builds. Every byte was right.
The gateway, Python, `cosmoflow`, `resnet50` and `model-tensors` were not measured.

| Stall in seconds | Store | Interface | e32fee3 | Now | Over e32fee3, by round | Worker CPU-seconds: e32fee3; now |
|---|---|---|---|---|---|---|
| `unet3d` cold | 0.60, 0.45 | Native | 3.77, 2.58 | 2.06, 1.40 | 0.55, 0.54 | 11.0; 5.9 |
| | | Mount | 3.27, 2.30 | 2.18, 1.38 | 0.67, 0.60 | 10.0; 6.1 |
| `unet3d` warm | | Native | 0.34, 0.19 | 0.41, 0.25 | **1.21, 1.32** | 1.2; 1.4 |
| | | Mount | 2.23, 0.80 | 0.82, 0.65 | 0.37, 0.81 | 1.8; 1.6 |
| `retinanet` cold | 1.94, 1.72 | Native | 3.94, 2.18 | 3.45, 2.16 | 0.88, 0.99 | 11.8; 11.8 |
| | | Mount | 5.53, 3.03 | 2.42, 2.10 | 0.44, 0.69 | 13.3; 9.1 |
| `retinanet` warm | | Native | 0.26, 0.14 | 0.17, 0.15 | 0.65, 1.07 | 1.4; 1.5 |
| | | Mount | 1.02, 0.51 | 0.51, 0.32 | 0.50, 0.63 | 1.8; 1.4 |
| `model` cold | 2.79, 2.60 | Native | 3.21, 2.23 | 2.72, 1.91 | 0.85, 0.86 | 8.2; 6.1 |
| | | Mount | 3.98, 2.55 | 2.12, 1.37 | 0.53, 0.54 | 8.0; 2.4 |
| `model` warm | | Native | 1.92, 1.27 | 2.00, 1.36 | 1.04, 1.07 | 4.9; 4.6 |
| | | Mount | 4.67, 2.51 | 1.30, 1.41 | 0.28, 0.56 | 5.7; 0.8 |
| Save | 0.48, 0.40 | Native | 1.37, 1.25 | 1.35, 1.09 | 0.99, 0.87 | 4.7; 4.3 |
| | | Mount | 2.43, 2.20 | 2.05, 1.87 | 0.84, 0.85 | 4.6; 4.9 |
| Reload | 0.63, 0.56 | Native | 1.84, 1.75 | 0.40, 0.38 | 0.22, 0.22 | 6.4; 1.3 |
| | | Mount | 1.87, 1.66 | 0.50, 0.66 | 0.27, 0.40 | 6.3; 0.9 |

**The store alone still wins the cold training phases and the save.** The cold `unet3d` stall is no shorter than at 7ba2df6 (1.30 to 1.41 s), which ran on a quieter host; only a side-by-side run could compare them.
On four busy cores, side by side with 3cd9345, it was 0.80 to 0.90 s against 1.42 to 1.47, and cold `retinanet` 1.86 to 2.01 against 2.17 to 3.52.
Warm `unet3d` natively is slower, probably because the queued writes of the cold phase now end during it. On the busy cores it was not.

What stands in the way: through a worker each byte crosses two sockets instead of one, and the four cores of the workers bound it. The store alone runs here on other cores, without a limit on its bandwidth.
Half of e32fee3's cold `retinanet` stall is below the store's own latency, so only a prefetch of the next files could reach it.
