"""Finds out from the stack whether a call comes from a signal handler."""

import functools
import inspect
import signal
import sys
import threading
import traceback
from types import FrameType
from typing import Any

from ._cleanup import pause_garbage_collection


def _is_registered_handler(frame: FrameType) -> bool:
    for number in signal.valid_signals():
        handler: Any = signal.getsignal(number)
        while isinstance(handler, functools.partial):
            handler = handler.func
        if callable(handler) and frame.f_code is getattr(
            handler if inspect.isroutine(handler) else handler.__call__, "__code__", None
        ):
            return True
    return False


def _is_signal_handler(frame: FrameType) -> bool:
    """The interpreter passes the interrupted frame to a handler.

    The registration counts only once that argument is deleted: a handler can unregister itself, or be called directly.
    """
    code = frame.f_code
    has_variadic_argument = bool(code.co_flags & inspect.CO_VARARGS)
    if frame.f_back is None or (code.co_argcount < 2 and not has_variadic_argument):
        return False
    variables, names = frame.f_locals, list(code.co_varnames[: code.co_argcount])
    arguments = [variables.get(name) for name in names]
    if has_variadic_argument:
        names.append(code.co_varnames[code.co_argcount + code.co_kwonlyargcount])
        rest = variables.get(names[-1])
        arguments += rest if type(rest) is tuple else ()
    if any(argument is frame.f_back for argument in arguments):
        return True
    return any(name not in variables for name in names) and _is_registered_handler(frame)


def _find_handler_above(frame: FrameType) -> FrameType | None:
    return next((caller for caller, _ in traceback.walk_stack(frame) if _is_signal_handler(caller)), None)


def _find_handler_of_dataset_write() -> FrameType | None:
    """A native thread of pyarrow writes for a thread that is waiting in `write_dataset`."""
    handlers = set()
    with pause_garbage_collection():
        top_frames = sys._current_frames()
    for thread_id, top_frame in top_frames.items():
        for frame, _ in traceback.walk_stack(top_frame):
            if (frame.f_globals.get("__name__"), frame.f_code.co_name) == ("pyarrow.dataset", "write_dataset"):
                handlers.add(_find_handler_above(frame) if thread_id == threading.main_thread().ident else None)
                break
    if len(handlers) > 1:
        raise RuntimeError(
            "a signal handler and another thread are both in write_dataset, so the transaction of this file is "
            "unknown: in the handler, use fsspec.filesystem('ringcache', skip_instance_cache=True)"
        )
    return next(iter(handlers), None)


def find_signal_handler() -> FrameType | None:
    """Return the frame of the innermost signal handler that this thread is running, or for which it writes."""
    if threading.current_thread() is threading.main_thread():
        return _find_handler_above(sys._getframe())
    *_, (entry_frame, _) = traceback.walk_stack(sys._getframe())
    return _find_handler_of_dataset_write() if entry_frame.f_globals.get("__name__") == "pyarrow.fs" else None
