"""The epoch of a dataset, on which all DataLoader workers of one iteration agree.

A new worker has the value that was copied into its process. A persistent one receives later values in the message that
resumes it, which the loader sends before `iter(loader)` returns. A DataLoader has no public hook for that moment.
"""

import copyreg
import uuid
import weakref
from multiprocessing.context import get_spawning_popen
from typing import Any

from torch.utils.data import get_worker_info
from torch.utils.data._utils.worker import _ResumeIteration


class SharedEpoch:
    """An epoch number. Its instances in a process and in that process's workers have one ID."""

    def __init__(self) -> None:
        self.value = self._change_count = 0
        self._id = uuid.uuid4()
        _epochs[self._id] = self

    def __getstate__(self) -> dict[str, Any]:
        """A copy is independent, unless it is made for a new process."""
        return self.__dict__ if get_spawning_popen() else self.__dict__ | {"_id": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state, _id=state["_id"] or uuid.uuid4())
        _epochs[self._id] = self

    def set_value(self, epoch: int) -> None:
        """A value that a worker sets lasts until the loader's process sets one."""
        self.value = int(epoch)
        if get_worker_info() is None:
            self._change_count += 1


_EpochStates = dict[uuid.UUID, tuple[int, int]]


def _reduce_resume_message(message: _ResumeIteration) -> tuple[Any, ...]:
    states: _EpochStates = {}
    if get_worker_info() is None:  # A worker acknowledges the message by returning it.
        # valuerefs is atomic, unlike an iteration: this runs in the thread of a queue.
        epochs = (reference() for reference in _epochs.valuerefs())
        states = {epoch._id: (epoch._change_count, epoch.value) for epoch in epochs if epoch}
    return _rebuild_resume_message, (vars(message), states)


def _rebuild_resume_message(fields: dict[str, Any], states: _EpochStates) -> _ResumeIteration:
    for epoch_id, (change_count, value) in states.items():
        if (epoch := _epochs.get(epoch_id)) and epoch._change_count != change_count:
            epoch._change_count, epoch.value = change_count, value
    return _ResumeIteration(**fields)


_epochs: weakref.WeakValueDictionary[uuid.UUID, SharedEpoch] = weakref.WeakValueDictionary()
copyreg.pickle(_ResumeIteration, _reduce_resume_message)
