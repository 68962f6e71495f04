import contextlib
import errno
from collections.abc import Iterator
from typing import TypeVar

_T = TypeVar("_T")


class RingcacheError(OSError):
    """An error that has no built-in subclass of OSError."""


class VersionChangedError(RingcacheError):
    """The version being read is neither cached nor in the store any more. Open the file again."""


class UnavailableError(RingcacheError):
    """The store or a worker is overloaded or unreachable. A write was not applied."""


class InternalError(RingcacheError):
    """For a write, the outcome is unknown: it may have been applied."""


_ERRORS: dict[str, tuple[type[OSError], int]] = {
    "VersionChanged": (VersionChangedError, errno.ESTALE),
    "400": (RingcacheError, errno.EINVAL),
    "403": (PermissionError, errno.EACCES),
    "404": (FileNotFoundError, errno.ENOENT),
    "409": (RingcacheError, errno.EBUSY),
    "412": (FileExistsError, errno.EEXIST),
    "501": (RingcacheError, errno.ENOTSUP),
    "503": (UnavailableError, errno.EAGAIN),
}


def decode_error(field: bytes, path: str | None) -> OSError:
    status, code, message = field.decode(errors="replace").split(" ", 2)
    error_type, number = _ERRORS.get(code) or _ERRORS.get(status, (InternalError, errno.EIO))
    return error_type(number, f"{code}: {message}", path)


def unwrap_result(result: _T | OSError) -> _T:
    """Return one result of a batch, or raise it if it is an error."""
    if isinstance(result, OSError):
        raise result
    return result


@contextlib.contextmanager
def report_local_failure(path: str | None) -> Iterator[None]:
    """Callers take FileNotFoundError for a worker's answer, so a local file that is missing must not raise it."""
    try:
        yield
    except (FileNotFoundError, NotADirectoryError, FileExistsError) as error:
        raise RingcacheError(errno.EIO, f"a local operation has failed: {error}", path) from error


def new_rewritten_marker_error(path: str) -> VersionChangedError:
    message = "the commit marker was written after its directory was listed, and has not been copied: repeat the copy"
    return VersionChangedError(errno.ESTALE, message, path)
