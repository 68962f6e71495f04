"""Finds out from the stack whether a call comes from a signal handler."""

import functools
import inspect
import signal
import sys
import threading
import traceback
from types import FrameType
from typing import Any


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


def find_signal_handler() -> FrameType | None:
    """Return the frame of the innermost signal handler that this thread is running."""
    if threading.current_thread() is not threading.main_thread():
        return None
    return next((frame for frame, _ in traceback.walk_stack(sys._getframe()) if _is_signal_handler(frame)), None)
