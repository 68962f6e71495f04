# A chained IterableFileDataset ignored set_epoch

**Found by** the tester of the clients' fixes.

**How it showed.** After an epoch that ended early, two persistent workers yielded 50 distinct samples of 61. The fix of `set_epoch` during an iteration had introduced this.

**Cause.** A worker counted the dataset's `__iter__` calls as the loader's iterations, and so used the value from the fork for a dataset that it had not reached before.

**Fix.** A wrapper of `_DatasetKind.create_fetcher` counts the loader's iterations, and chooses the epoch of every dataset when one starts. Without that signal,
a worker cannot tell a `set_epoch` during an iteration from one between two.

**Tests.** `test_set_epoch_reaches_a_chained_dataset_that_a_worker_has_not_started` failed without the fix. The tester's case holds.

**Cost.** The package depends on a private function of PyTorch.

The wrapper has since been [replaced](set-epoch-overtakes-persistent-workers.md).
