# IterableFileDataset skipped or repeated samples

**Found by** the tester of the clients.

**How it showed.** Ranks that built the dataset before their process group each read every file. A copied dataset kept one order. `set_epoch` right after `iter(loader)`
lost 71 to 104 of 400 files. A transform's `StopIteration` dropped the rest of a batch.

**Cause.** The rank was fixed in the constructor, a copy's epoch was not in shared memory, each worker read the epoch at its first sample, and `map` takes `StopIteration` for its end.

**Fix.** The rank is looked up per iteration, and pickled for spawned workers. A new worker uses the epoch that was copied into it. Persistent workers read shared memory in `__iter__`,
adopt the choice of the first, and raise if two have chosen differently. Transforms run in a generator.

**Tests.** The last four tests in `test_torch.py` fail on the previous release. The tester's four cases hold.

**Cost.** None measured.

The shared memory has since been [replaced](set-epoch-overtakes-persistent-workers.md).
