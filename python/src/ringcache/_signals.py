"""Finds out from the stack whether a call comes from a signal handler."""

import inspect
import sys
import threading
import traceback
from types import FrameType


def _is_signal_handler(frame: FrameType) -> bool:
    """The interpreter passes the interrupted frame to a handler, which may have unregistered itself since."""
    code = frame.f_code
    has_variadic_argument = bool(code.co_flags & inspect.CO_VARARGS)
    if frame.f_back is None or (code.co_argcount < 2 and not has_variadic_argument):
        return False
    variables = frame.f_locals
    arguments = [variables.get(name) for name in code.co_varnames[: code.co_argcount]]
    if has_variadic_argument:
        rest = variables.get(code.co_varnames[code.co_argcount + code.co_kwonlyargcount])
        arguments += rest if type(rest) is tuple else ()
    return any(argument is frame.f_back for argument in arguments)


def find_signal_handler() -> FrameType | None:
    """Return the frame of the innermost signal handler that this thread is running."""
    if threading.current_thread() is not threading.main_thread():
        return None
    return next((frame for frame, _ in traceback.walk_stack(sys._getframe()) if _is_signal_handler(frame)), None)
