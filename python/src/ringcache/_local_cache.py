"""Makes `simplecache::` and `filecache::` write as this package's own file system does.

fsspec's classes write into the cached copy, upload after an exception too, and have no hook. So above this file system,
every method that writes is replaced by one that goes through `_open_file`. Each takes the local cache as `cache`.
"""

import copy
import errno
import functools
import os
import re
import shutil
import sys
import traceback
from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.core import get_compression
from fsspec.implementations import cached

from ._cached_copies import get_cached_name, is_copy_outdated, mark_copy_outdated, record_change, replace_cached_copy
from ._chain import chain_contains, get_marker_stages, get_outer_path, resolve_paths
from ._changed_paths import collect_changed_paths
from ._local_listing import find_entries, get_entry_type, list_directory, list_pending_entries, walk_entries
from ._local_writer import LocalTransaction, LocalWriter, find_pending_file, get_pending_files
from ._path_lists import are_lists, check_directories_are_expanded, convert_path_lists, get_output_name
from ._transfer_order import order_listed_paths
from ._upload import upload_file


def is_filling_local_cache() -> bool:
    """Return whether a local cache has made this call for its own copy. Its lambda only forwards a program's call."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return any(frame.f_globals is vars(cached) and frame.f_code.co_name != "<lambda>" for frame in frames)


def _is_read_only(mode: str) -> bool:
    return "r" in mode and "+" not in mode


def _open_cached_copy(cache: Any, path: str) -> Any:
    """fsspec would decompress straight into the copy, and fail if that has expired by the end of its download."""

    def download(name: str) -> None:
        with cache.fs.open(path, "rb", compression=cache.compression) as source, open(name, "wb") as destination:
            shutil.copyfileobj(source, destination, AbstractFileSystem.blocksize)

    has_index = not isinstance(cache, cached.SimpleCacheFileSystem)
    if found := cache._check_file(path):
        cached_name = found[1] if has_index else found
    else:
        cached_name = cache._make_local_details(path) if has_index else get_cached_name(cache, path)
        cache._mkcache()
        replace_cached_copy(cache.fs, path, cached_name, download)
        cache._cache_size = None
        cache.save_cache()
    file: Any = open(cached_name, "rb")  # noqa: SIM115
    if has_index:
        file.original = path
    return file


def _open_file(cache: Any, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> Any:
    path = cache._strip_protocol(path)
    if _is_read_only(mode):
        return _open_cached_copy(cache, path)
    if ("a" in mode or "r" in mode) and get_compression(path, cache.compression):
        raise ValueError(f"mode {mode!r} would damage {path!r}, which the local cache decompresses")
    if cache._intrans and not autocommit:
        cache.transaction.check_process(path)
    file = LocalWriter(cache, path, mode, autocommit)
    if etag := options.get("_replaced_etag"):  # Another local cache stores its append through this one.
        file._replaced_etag = etag
    if not autocommit and "r" in mode:  # The caller adds the files of the other modes.
        cache.transaction.files.append(file)
    return file


def _open_files(cache: Any, open_files: Any, **options: Any) -> Any:
    if _is_read_only(open_files.mode):
        return type(cache).open_many(cache, open_files, **options)
    return [open_file.open() for open_file in open_files]  # The end of the block closes each, as without a cache.


def _pipe_file(cache: Any, path: str, value: bytes, mode: str = "overwrite", **_: Any) -> None:
    with cache.open(path, "xb" if mode == "create" else "wb") as file:
        file.write(value)


def _change_objects(method_name: str, cache: Any, *arguments: Any, **options: Any) -> Any:
    """A local cache forwards `method_name` to its target, and would go on serving its copies of the changed objects."""
    with collect_changed_paths() as paths:
        try:
            return getattr(cache.fs, method_name)(*arguments, **options)
        finally:
            for path in paths:
                record_change(cache, get_outer_path(cache, path))


def _update_index(cache: Any, path: str) -> Any:
    """`filecache::` records the new version before its download, and would take the old copy for that version."""
    mark_copy_outdated(get_cached_name(cache, path))
    return type(cache)._make_local_details(cache, path)


def _get_reader_type(cache: Any) -> Any:
    """The `cat` and `cat_ranges` of a local cache would put compressed bytes into its copies."""
    return AbstractFileSystem if cache.compression else type(cache)


def _read_ranges(cache: Any, paths: list[str], *arguments: Any, **options: Any) -> Any:
    """`simplecache::` would keep a second copy under the URL of a path, which no change removes."""
    return _get_reader_type(cache).cat_ranges(cache, list(map(cache._strip_protocol, paths)), *arguments, **options)


def _find_current_copy(cache: Any, path: str) -> Any:
    """fsspec's lookup, without the expired copies in the directories before the last one of `cache_storage`."""
    if len(cache.storage) == 1:
        return type(cache)._check_file(cache, path)
    cache._check_cache()
    names = [os.path.join(directory, cache._mapper(path)) for directory in cache.storage]
    if isinstance(cache, cached.SimpleCacheFileSystem):
        return next((name for name in names if os.path.exists(name) and not is_copy_outdated(name)), None)
    metadata = copy.copy(cache._metadata)
    metadata.cached_files = [
        {} if path in index and is_copy_outdated(name) else index
        for name, index in zip(names, metadata.cached_files, strict=False)
    ]
    return metadata.check_file(path, cache)


def _find_local_file(cache: Any, path: str) -> Any:
    """A transaction reads its own writes from their private files."""
    path = cache._strip_protocol(path)
    file = find_pending_file(cache, path)
    if file is None:
        return False if is_copy_outdated(get_cached_name(cache, path)) else _find_current_copy(cache, path)
    if isinstance(cache, cached.SimpleCacheFileSystem):
        return file.fn
    return {"original": file.path, "fn": file.fn, "blocks": True}, file.fn


def _read_file(method_name: str, cache: Any, *arguments: Any, **options: Any) -> Any:
    """A local cache forwards `method_name` to its target, which lacks the files of the transaction."""
    path = arguments[0] if arguments else options.get("path", options.get("rpath"))
    if list_pending_entries(cache, cache._strip_protocol(path), maxdepth=1):
        return getattr(AbstractFileSystem, method_name)(cache, *arguments, **options)
    return getattr(cache.fs, method_name)(*arguments, **options)


def _get_file(
    cache: Any, rpath: str, lpath: Any = None, *arguments: Any, planned_pairs: Any = None, **options: Any
) -> None:
    if planned_pairs is None:
        _read_file("get_file", cache, rpath, lpath, *arguments, **options)
    else:
        planned_pairs.append((cache._strip_protocol(rpath), lpath))


def _get_files(
    cache: Any,
    rpath: Any,
    lpath: Any,
    recursive: bool = False,
    callback: Any = DEFAULT_CALLBACK,
    maxdepth: int | None = None,
    **options: Any,
) -> None:
    """fsspec's `get` syncs no directory, writes markers in name order, and accepts two sources of one destination."""
    rpath, lpath = convert_path_lists(rpath, lpath)
    sources = cache._strip_protocol(rpath if isinstance(rpath, list) else [rpath])
    target, target_sources = resolve_paths(cache, sources)
    literal_prefixes = tuple(re.split(r"[*?[]", source)[0] for source in sources)
    if cache.fs is target and not any(file.path.startswith(literal_prefixes) for file in get_pending_files(cache)):
        target.get(rpath, lpath, recursive, callback, maxdepth, **options)
        return
    # The target lacks the files of the transaction, and `dir::` would drop the final slash of `rpath`.
    is_listed = not are_lists(rpath, lpath)
    for prefix in target._get_listed_prefixes(target_sources, None, recursive) if is_listed else ():
        target.client.sync_prefix(prefix)
    pairs: list[tuple[str, Any]] = []
    AbstractFileSystem.get(cache, rpath, lpath, recursive, maxdepth=maxdepth, planned_pairs=pairs, **options)
    directories = {source for source, _ in pairs if recursive and cache.isdir(source)}
    if not is_listed:
        check_directories_are_expanded(cache, sources, directories)
    target_names = resolve_paths(cache, [source for source, _ in pairs])[1]
    names = [(name, get_output_name(output)) for name, (_, output) in zip(target_names, pairs, strict=True)]
    ordered = target._order_transfer(pairs, names, set(resolve_paths(cache, list(directories))[1]), is_listed=is_listed)
    AbstractFileSystem.get(cache, *ordered, callback=callback, **options)


def _put_file(cache: Any, lpath: Any, rpath: str, *arguments: Any, planned_pairs: Any = None, **options: Any) -> None:
    if planned_pairs is None:
        upload_file(cache, lpath, rpath, *arguments, **options)
    else:
        planned_pairs.append((os.path.abspath(lpath), cache._strip_protocol(rpath)))


def _put_files(
    cache: Any,
    lpath: Any,
    rpath: Any,
    recursive: bool = False,
    callback: Any = DEFAULT_CALLBACK,
    maxdepth: int | None = None,
    **options: Any,
) -> None:
    """The base class would omit the files of directories, the rest of the longer list, and colliding sources."""
    lpath, rpath = (list(paths) if isinstance(paths, tuple) else paths for paths in (lpath, rpath))
    if are_lists(lpath, rpath) and (recursive or len(lpath) != len(rpath)):
        raise ValueError("in a transaction of a local cache, two lists need equal lengths and recursive=False")
    pairs: list[tuple[str, str]] = []
    AbstractFileSystem.put(cache, lpath, rpath, recursive, maxdepth=maxdepth, planned_pairs=pairs, **options)
    sources: dict[str, str] = {}
    for source, destination in pairs:
        if not os.path.isdir(source) and (other := sources.setdefault(destination, source)) != source:
            raise OSError(errno.EINVAL, f"the sources {other!r} and {source!r} have the same destination", destination)
    destinations = list(sources)
    if not are_lists(lpath, rpath):
        indexes = order_listed_paths(destinations, get_marker_stages(cache, destinations))
        destinations = [destinations[index] for index in indexes]
    AbstractFileSystem.put(cache, [sources[path] for path in destinations], destinations, callback=callback, **options)


_METHODS: dict[str, Callable[..., Any]] = {
    "_check_file": _find_local_file,
    "_make_local_details": _update_index,
    "_open": _open_file,
    "cat": lambda cache, *arguments, **options: _get_reader_type(cache).cat(cache, *arguments, **options),
    "cat_ranges": _read_ranges,
    "exists": lambda cache, path, **_: get_entry_type(cache, path) is not None,
    "get": _get_files,
    "get_file": _get_file,
    "info": cached.SimpleCacheFileSystem.info,
    "isdir": lambda cache, path: get_entry_type(cache, path) == "directory",
    "isfile": lambda cache, path: get_entry_type(cache, path) == "file",
    "open_many": _open_files,
    "commit_many": lambda _cache, files: [file.close() for file in files],
    "pipe_file": _pipe_file,
    "transaction_type": lambda _cache, file_system: LocalTransaction(file_system),
    # A local cache forwards these to its target, past its copy and its transaction.
    **{
        name: getattr(AbstractFileSystem, name) for name in ("download", "touch", "upload", "write_bytes", "write_text")
    },
    **{
        name: functools.partial(_change_objects, name)
        for name in ("copy", "cp", "cp_file", "delete", "move", "mv", "put", "put_file", "rename", "rm", "rm_file")
    },
}
_TRANSACTION_METHODS: dict[str, Callable[..., Any]] = _METHODS | {
    "find": find_entries,
    "ls": list_directory,
    "put": _put_files,
    "put_file": _put_file,
    "walk": walk_entries,
    **{name: functools.partial(_read_file, name) for name in ("read_bytes", "read_text", "size")},
    **{
        name: getattr(AbstractFileSystem, name)
        for name in ("disk_usage", "du", "expand_path", "glob", "lexists", "listdir", "sizes", "stat")
    },
}


def adapt_local_caches(file_system_type: type) -> None:
    """The instances for other file systems stay as they are."""

    def get_attribute(cache: Any, name: str) -> Any:
        state = object.__getattribute__(cache, "__dict__")
        method = (_TRANSACTION_METHODS if state.get("_intrans") else _METHODS).get(name)
        if method is not None and chain_contains(state.get("fs"), file_system_type):
            return functools.partial(method, cache)
        return cached.CachingFileSystem.__getattribute__(cache, name)

    cached.WholeFileCacheFileSystem.__getattribute__ = get_attribute
