"""The epoch of a dataset, on which all DataLoader workers of one iteration agree."""

import os
from typing import Any

import torch
from torch.utils.data import get_worker_info

_SLOT_COUNT = 1024
_NO_ITERATION = -1


class SharedEpoch:
    """A new worker uses the value that was copied into its process. A persistent one then reads shared memory."""

    def __init__(self) -> None:
        self._value = self._change_count = self._worker_iteration_count = 0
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

    def set_value(self, epoch: int) -> None:
        self._value, self._change_count, self._is_value_current = int(epoch), self._change_count + 1, True
        self._shared_value.fill_(epoch)

    def start_iteration(self) -> int | None:
        """Return the epoch, or None if workers have chosen different ones at the same moment."""
        worker = get_worker_info()
        if worker is None:
            return self._value
        self._worker_iteration_count += 1
        if self._is_value_current:
            self._is_value_current = False
            return self._value
        epoch = int(self._shared_value)
        iteration_id = abs(
            hash((os.getppid(), worker.seed - worker.id, self._change_count, self._worker_iteration_count))
        )
        epoch = min(self._find_choices(iteration_id), default=epoch)
        slot = self._choices[worker.seed % _SLOT_COUNT]
        slot[0], slot[1], slot[0] = _NO_ITERATION, epoch, iteration_id
        return epoch if self._find_choices(iteration_id) <= {epoch} else None

    def _find_choices(self, iteration_id: int) -> set[int]:
        return set(self._choices[self._choices[:, 0] == iteration_id, 1].tolist())
