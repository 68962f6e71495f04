"""The epoch of a dataset, on which all DataLoader workers of one iteration agree."""

import multiprocessing
import os
import weakref
from typing import Any

import torch
from torch.utils.data import _DatasetKind, get_worker_info

_SLOT_COUNT = 1024
_NO_ITERATION = -1


class SharedEpoch:
    """A new worker uses the value that was copied into its process. A persistent one then reads shared memory."""

    def __init__(self) -> None:
        self._value: int | None = 0
        self._change_count = self._pass_count = 0
        self._is_value_current = True  # False in a worker that has used it
        self._shared_value = torch.zeros((), dtype=torch.int64, device="cpu")
        # Each persistent worker has a slot with the ID of its iteration, and the epoch that it has chosen for it.
        self._choices = torch.full((_SLOT_COUNT, 2), _NO_ITERATION, dtype=torch.int64, device="cpu")
        self._share_memory()

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        self._share_memory()  # pickle and deepcopy make private tensors.

    def _share_memory(self) -> None:
        for tensor in (self._shared_value, self._choices):
            tensor.share_memory_()  # type: ignore[no-untyped-call]
        _epochs.add(self)

    def set_value(self, epoch: int) -> None:
        self._value, self._change_count, self._is_value_current = int(epoch), self._change_count + 1, True
        self._shared_value.fill_(epoch)

    def start_iteration(self) -> int | None:
        """Return the epoch, or None if workers have chosen different ones at the same moment."""
        if get_worker_info() is None:
            return self._value
        self._pass_count += 1
        if self._is_value_current:
            self._is_value_current = False
            return self._value
        return self._choose_epoch()

    def resume_worker(self) -> None:
        """Choose the epoch for a later iteration of the loader, whether or not this worker will reach the dataset."""
        self._pass_count = 0
        self._value, self._is_value_current = self._choose_epoch(), True

    def _choose_epoch(self) -> int | None:
        worker = get_worker_info()
        assert worker is not None
        epoch = int(self._shared_value)
        # Two loaders can have one seed. Their workers have different process numbers, consecutive within a loader.
        process_number = multiprocessing.current_process()._identity[-1]
        loader_id = hash((os.getppid(), worker.seed - worker.id, process_number - worker.id))
        iteration_id = abs(hash((loader_id, self._change_count, _loader_iteration_count, self._pass_count)))
        epoch = min(self._find_choices(iteration_id), default=epoch)
        slot = self._choices[(loader_id + worker.id) % _SLOT_COUNT]
        slot[0], slot[1], slot[0] = _NO_ITERATION, epoch, iteration_id
        return epoch if self._find_choices(iteration_id) <= {epoch} else None

    def _find_choices(self, iteration_id: int) -> set[int]:
        return set(self._choices[self._choices[:, 0] == iteration_id, 1].tolist())


def _create_fetcher(*arguments: Any, **options: Any) -> Any:
    """A worker calls this at the start of each iteration. A DataLoader has no public hook for that."""
    global _loader_iteration_count
    if get_worker_info() is not None:
        _loader_iteration_count += 1
        for epoch in list(_epochs) if _loader_iteration_count > 1 else ():
            epoch.resume_worker()
    return _create_torch_fetcher(*arguments, **options)


_epochs: weakref.WeakSet[SharedEpoch] = weakref.WeakSet()
_loader_iteration_count = 0
_create_torch_fetcher: Any = _DatasetKind.create_fetcher
_DatasetKind.create_fetcher = staticmethod(_create_fetcher)  # type: ignore[method-assign]
