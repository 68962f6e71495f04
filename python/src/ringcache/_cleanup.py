"""Finds out from the interpreter's state whether a call is part of cleanup."""

import contextlib
import gc
import opcode
import sys
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any

# A handler ends with POP_EXCEPT, and then these release the exception if a `with` block or a variable has it.
_RELEASE_OPERATIONS = ("POP_TOP", "LOAD_CONST", "STORE_", "DELETE_", "EXTENDED_ARG")


def _is_releasing_exception(frame: FrameType) -> bool:
    """If so, the frame calls nothing but the destructors of what the exception's traceback has kept alive."""
    for offset in range(frame.f_lasti, 0, -2):
        operation = opcode.opname[frame.f_code.co_code[offset]]
        if not operation.startswith(_RELEASE_OPERATIONS):
            return operation == "POP_EXCEPT"
    return False


def count_finalizers() -> int:
    """Return the number of finalizers on this thread's stack. A native destructor has no frame of its own."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return sum(frame.f_code.co_name == "__del__" or _is_releasing_exception(frame) for frame in frames)


def _walk_block_exits() -> Iterator[FrameType]:
    """Yield the frame of each `with` block that fsspec is ending in this thread. It calls `close` in any case."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_qualname in ("OpenFile.__exit__", "OpenFiles.__exit__"):
            yield frame


def find_block_error() -> BaseException | None:
    """Return the exception of a `with` block that fsspec is ending."""
    errors = (next(iter(frame.f_locals["args"][1:]), None) for frame in _walk_block_exits())
    return next((error for error in errors if isinstance(error, BaseException)), None)


def find_ending_files() -> list[Any]:
    """Return the files of the `with` blocks that fsspec is ending."""
    return [file for frame in _walk_block_exits() for file in getattr(frame.f_locals["self"], "fobjects", ())]


@contextlib.contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Python 3.11 allocates objects under the lock of its thread list, where a garbage collection can deadlock."""
    was_enabled = gc.isenabled()
    try:
        if was_enabled:  # Otherwise another thread is here, and can enable it before this line.
            gc.disable()
        yield
    finally:
        if was_enabled:
            gc.enable()


def _get_handled_exceptions() -> dict[int, Any]:
    """Return the exception that each thread is handling, by thread ID."""
    if sys.version_info >= (3, 12):
        return sys._current_exceptions()
    with pause_garbage_collection():
        return {thread_id: info[1] for thread_id, info in sys._current_exceptions().items()}


def get_old_exceptions() -> list[tuple[int, BaseException, object]]:
    """Return the thread ID and the traceback of each exception in a handler, outer handlers included."""
    found: list[tuple[int, BaseException, object]] = []
    for thread_id, error in _get_handled_exceptions().items():
        while error is not None and not any(thread_id == old[0] and error is old[1] for old in found):
            found.append((thread_id, error, error.__traceback__))
            error = error.__context__
    return found


def check_exit_status(error: BaseException | None, path: str) -> None:
    """Call this if `error` has discarded `path`. Status 0 would report a stored file, and a message makes it 1."""
    if isinstance(error, SystemExit) and error.code in (0, None):
        raise SystemExit(f"{path!r} is not stored, because its write was unfinished at {error!r}") from error
