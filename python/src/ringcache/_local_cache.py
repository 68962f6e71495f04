"""Makes fsspec's local caches, such as `simplecache::`, read-only above this package's file system.

fsspec's classes upload a file after an exception too, append without a condition, and go on serving their copies of
changed objects. They have no hook, so their attribute lookup is replaced. `cache` is always the local cache.
"""

import errno
import functools
import glob
from collections.abc import Callable
from typing import Any, NoReturn

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.transaction import Transaction

from ._cached_copies import open_cached_copy
from ._chain import chain_contains
from ._errors import RingcacheError
from ._modes import is_read_only

# A test checks that every other method of the file system changes nothing.
_MUTATING_METHODS = (
    *("copy", "cp", "cp_file", "move", "mv", "rename"),
    *("_rm", "delete", "rm", "rm_file"),
    *("pipe", "pipe_file", "put", "put_file", "touch", "upload", "write_bytes", "write_text"),
    "start_transaction",
)


def _refuse_mutation(operation: str, cache: Any, *_arguments: Any, **_options: Any) -> NoReturn:
    protocols = type(cache).protocol  # In some versions of fsspec, the instance has the protocol of its target.
    prefix = (protocols if isinstance(protocols, str) else protocols[0]) + "::"
    raise RingcacheError(
        errno.EROFS,
        f"{operation} is refused, because {prefix} is read-only above ringcache: remove {prefix!r} "
        "from the URL to change files. ringcache:// itself can append and seek, in modes 'ab', 'r+b' and 'w+b'",
    )


class _RefusedTransaction(Transaction):  # type: ignore[misc]
    def start(self) -> None:
        _refuse_mutation("a transaction", self.fs)


def _open_file(cache: Any, path: str, mode: str = "rb", **_: Any) -> Any:
    if not is_read_only(mode):
        _refuse_mutation(f"opening {path!r} in mode {mode!r}", cache)
    if not isinstance(cache, WholeFileCacheFileSystem):
        raise RingcacheError(
            errno.ENOTSUP, "blockcache:: cannot read from ringcache: remove it, or use filecache::", path
        )
    return open_cached_copy(cache, cache._strip_protocol(path))


def _query_target(method_name: str, cache: Any, path: str, **options: Any) -> Any:
    """fsspec's `exists`, `isfile` and `isdir` take any failure for an absent file."""
    return getattr(cache.fs, method_name)(cache._strip_protocol(path), **options)


def _call_target(method_name: str, cache: Any, *arguments: Any, **options: Any) -> Any:
    """Through two caches, fsspec returns a method of the target's own class without binding it."""
    return getattr(cache.fs, method_name)(*arguments, **options)


def _get_files(cache: Any, rpath: Any, lpath: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
    """Only the `get` of this package's file system syncs a directory, and checks and orders its commit markers."""
    sources = rpath if isinstance(rpath, list | tuple) else [rpath]
    is_listed = recursive or any(glob.has_magic(str(source)) for source in sources)
    if is_listed and chain_contains(cache.fs, DirFileSystem):  # It drops the final slash of a source.
        raise RingcacheError(
            errno.ENOTSUP,
            f"a recursive or glob get of {rpath!r} is refused under a local cache above dir::, which cannot check "
            "commit markers: call get of fsspec.filesystem('ringcache') with the full path",
        )
    cache.fs.get(sources if isinstance(rpath, tuple) else rpath, lpath, recursive, *arguments, **options)


_METHODS: dict[str, Callable[..., Any]] = {
    **{name: functools.partial(_refuse_mutation, name) for name in _MUTATING_METHODS},
    "transaction_type": lambda _cache, file_system: _RefusedTransaction(file_system),
    # Every read of a copy goes through `_open_file`.
    "_open": _open_file,
    "cat": AbstractFileSystem.cat,
    "cat_ranges": AbstractFileSystem.cat_ranges,
    "open_many": lambda _cache, open_files, **_: [open_file.open() for open_file in open_files],
    **{name: functools.partial(_query_target, name) for name in ("exists", "info", "isdir", "isfile")},
    **{name: functools.partial(_call_target, name) for name in ("expand_path", "makedirs")},
    **dict.fromkeys(("download", "get"), _get_files),
}


def adapt_local_caches(file_system_type: type) -> None:
    """The instances for other file systems stay as they are."""
    get_original_attribute = CachingFileSystem.__getattribute__

    def get_attribute(cache: Any, name: str) -> Any:
        method = _METHODS.get(name)
        if method is not None and chain_contains(
            object.__getattribute__(cache, "__dict__").get("fs"), file_system_type
        ):
            return functools.partial(method, cache)
        return get_original_attribute(cache, name)

    CachingFileSystem.__getattribute__ = get_attribute
