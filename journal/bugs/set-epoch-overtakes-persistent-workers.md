# set_epoch right after iter(loader) changed that iteration

**Found by** the tester of the clients' fixes.

**How it showed.** With persistent workers, `iter(loader)` followed by `set_epoch(1)` could yield the order of epoch 1. Ranks that won and lost that race then skipped and repeated samples.

**Cause.** A worker acknowledges the message that resumes it, and only then reads the epoch from shared memory. Three earlier fixes made the workers agree with each other, through a table of choices,
but they all read it after the loader's process had gone on.

**Fix.** The loader's process decides. A pickle reducer for `_ResumeIteration` adds the epoch of each dataset to that message, and the worker applies them when it unpickles it. The loader waits for
the acknowledgements, so the message is pickled before `iter(loader)` returns. The shared memory, the table, the loaders' IDs and the wrapper of `create_fetcher` are gone.

**Wrong guess.** The earlier fixes assumed that only a worker can learn that an iteration begins.

**Tests.** `test_set_epoch_right_after_iter_does_not_change_the_iteration` failed without the fix. Two more tests keep copies independent, and keep an epoch that a worker has set.

**Cost.** The package depends on another private name of PyTorch. The message also carries the epochs of datasets that are not the loader's.
