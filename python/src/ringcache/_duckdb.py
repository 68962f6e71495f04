"""Refuses the statements of DuckDB that would succeed on a registered file system without their effect.

DuckDB drops a gzip or zstd file, and the scripts of EXPORT DATABASE, without `close`. A finalizer cannot store them: it
cannot fail the statement, and a failed statement drops its files in the same way.
"""

import ctypes
import errno
import functools
import os
import re
import sys
import threading
import traceback

from ._errors import RingcacheError

_GZIP_MAGIC, _ZSTD_MAGIC = b"\x1f\x8b", b"\x28\xb5\x2f\xfd"
_EXPORT_SCRIPT_NAMES = ("schema.sql", "load.sql")
_MAX_NATIVE_FRAME_COUNT = 64

# By thread ID. A native thread loses its threading.local values between two calls.
_listed_directories: dict[int, tuple[str, str] | None] = {}


class _SymbolInfo(ctypes.Structure):
    """Dl_info of dladdr(3)."""

    _fields_ = (("library_path", ctypes.c_char_p), ("other_fields", ctypes.c_void_p * 3))


@functools.cache
def _load_c_library() -> ctypes.CDLL:
    return ctypes.CDLL(None)


@functools.cache
def _is_duckdb_code(address: int) -> bool:
    info = _SymbolInfo()
    _load_c_library().dladdr(ctypes.c_void_p(address), ctypes.byref(info))
    return b"duckdb" in os.path.basename(info.library_path or b"")


def is_called_by_duckdb() -> bool:
    """DuckDB calls from native code, in any of its threads, so only the native stack shows it."""
    if "duckdb" not in sys.modules or not hasattr(_load_c_library(), "backtrace"):  # musl lacks it.
        return False
    if any(frame.f_code.co_qualname == "OpenFile.__enter__" for frame, _ in traceback.walk_stack(sys._getframe())):
        return False  # A Python function that DuckDB calls is using `fsspec.open`.
    addresses = (ctypes.c_void_p * _MAX_NATIVE_FRAME_COUNT)()
    frame_count = _load_c_library().backtrace(addresses, len(addresses))
    return any(map(_is_duckdb_code, addresses[:frame_count]))


def check_duckdb_output(path: str, first_bytes: memoryview) -> None:
    """Raise if DuckDB would not close `path`. The statement's options, and not only the name, select a compression."""
    if bytes(first_bytes[:4]).startswith((_GZIP_MAGIC, _ZSTD_MAGIC)) or path.rpartition("/")[2] in _EXPORT_SCRIPT_NAMES:
        raise RingcacheError(
            errno.ENOTSUP,
            "DuckDB never closes a gzip or zstd file, or the scripts of EXPORT DATABASE, so they cannot be stored: "
            "write Parquet or uncompressed text, or use an s3:// URL with a gateway",
            path,
        )


def record_listing(directory: str | None, root: str = "") -> None:
    """`directory` is relative to `root`, and None unless `ls` got a URL, as it does from DuckDB and not from `glob`."""
    _listed_directories[threading.get_ident()] = (root, directory) if directory else None


def check_duckdb_path(path: str) -> None:
    """For OVERWRITE, DuckDB joins a directory with the full paths from `ls`, and skips those that do not exist."""
    root, directory = _listed_directories.get(threading.get_ident()) or ("", "")
    joined_pattern = f"{re.escape(root + directory)}/+{re.escape(directory)}/"  # The URL can end in slashes.
    if directory and re.match(joined_pattern, path) and is_called_by_duckdb():
        message = "DuckDB cannot remove the files of this directory for OVERWRITE: remove them first with rm"
        raise RingcacheError(errno.ENOTSUP, message, root + directory)
