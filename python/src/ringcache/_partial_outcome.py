"""The error of a call on several files that fails after it has stored some."""

import contextlib
import contextvars
import errno
from collections.abc import Iterator

from ._errors import InternalError

_MAX_NAMED_PATH_COUNT = 20

_stored_paths: contextvars.ContextVar[tuple[list[str], ...]] = contextvars.ContextVar("stored_paths", default=())


def record_stored_path(path: str) -> None:
    for paths in _stored_paths.get():
        paths.append(path)


def format_paths(paths: list[str]) -> str:
    omitted_count = len(paths) - _MAX_NAMED_PATH_COUNT
    return ", ".join(map(repr, paths[:_MAX_NAMED_PATH_COUNT])) + (f" and {omitted_count} more" * (omitted_count > 0))


@contextlib.contextmanager
def report_partial_outcome() -> Iterator[None]:
    """Once the block has stored a file, its failure is an InternalError. Other errors invite a repetition."""
    paths: list[str] = []
    token = _stored_paths.set((*_stored_paths.get(), paths))
    try:
        yield
    except Exception as error:
        if not paths:
            raise
        message = f"the call has stored {format_paths(paths)}, and then failed with {error!r}"
        raise InternalError(errno.EIO, message, getattr(error, "filename", None)) from error
    finally:
        _stored_paths.reset(token)
