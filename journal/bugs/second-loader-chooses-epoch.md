# A second DataLoader chose the epoch of the training dataset

**Found by** the second tester of the clients' fixes.

**How it showed.** With two persistent loaders of one seed, epochs 0 to 4 had the orders of epochs 0, 0, 1, 2 and 3.

**Cause.** Workers identified their iteration by the seed, so the training workers adopted the choice of the validation workers, which inherit every dataset.

**Fix.** The ID also has the process number of the loader's first worker.

**Tests.** `test_loader_with_the_same_seed_does_not_choose_the_epoch` failed without the fix. The tester's case holds.

**Cost.** The package reads the private `_identity` of a `multiprocessing` process. If another thread creates a process while a loader starts its workers, they read the epoch independently.

The IDs have since been [replaced](set-epoch-overtakes-persistent-workers.md).
