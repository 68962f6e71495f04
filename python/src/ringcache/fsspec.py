"""The fsspec file system for "ringcache://bucket/key" URLs."""

import collections
import contextlib
import datetime
import errno
import functools
import glob
import itertools
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import infer_compression

from ._batches import call_in_batches
from ._client import Client
from ._compression import adapt_codecs
from ._directory_wrapper import adapt_directory_wrapper
from ._duckdb import check_duckdb_output, check_duckdb_path, is_called_by_duckdb, record_listing
from ._errors import new_rewritten_marker_error, unwrap_result
from ._lightning import adapt_lightning
from ._literal_paths import expand_sources, plan_transfer
from ._local_cache import adapt_local_caches
from ._local_walk import check_files_are_planned, list_selected_paths
from ._mapper import adapt_mapper
from ._modes import get_binary_mode, get_transfer_mode
from ._open_files import adapt_open_files
from ._partial_outcome import report_partial_outcome
from ._path_lists import (
    are_lists,
    check_directories_are_expanded,
    check_outputs_are_inside,
    convert_path_lists,
    get_output_name,
    omit_unmoved_pairs,
)
from ._ranges import FILE_END, RangeHistory, get_positions, new_mixed_versions_error
from ._reader import FileReader
from ._spooled_writer import SpooledWriter
from ._transaction import MarkerLastTransaction, add_to_transaction, check_transaction
from ._types import Entry, Range, Version, strip_scheme
from ._upload import LocalVersion, get_local_version, upload_file
from ._walk import raise_unless_absent, walk_tree
from ._writer import AtomicWriter, TextWriter
from ._zip_archives import adapt_zip_archives

__all__ = ["RingcacheFileSystem"]

# fsspec has one instance per thread, so the instances share this.
_range_history = RangeHistory()

_MAX_LISTING_COUNT = 4
# For this many seconds after a stat, a rewrite of a commit marker can get the same Last-Modified.
_MARKER_SETTLE_TIME = 1.1

_Info = dict[str, Any]
_Bounds = int | list[int | None] | None
_Pairs = list[tuple[str, str]]
_Markers = dict[str, Version]
_Slice = tuple[str, int | None, int | None]


def _new_error(number: int, path: str) -> OSError:
    return OSError(number, os.strerror(number), path)


def _describe_entry(path: str, version: Version | None) -> _Info:
    if version is None or path.endswith("/"):
        return {"name": path.removesuffix("/"), "size": 0, "type": "directory"}
    return {"name": path, "size": version.size, "type": "file", "etag": version.etag, "mtime": version.last_modified}


def _convert_slice(path: str, start: int | None, end: int | None) -> Range | None:
    """Return the Range of the bytes [start:end], or None if that depends on the file's size."""
    start = start or 0
    if end is None:
        return Range(path, start)
    return Range(path, start, max(end - start, 0)) if start >= 0 and end >= 0 else None


class RingcacheFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Objects as files, and their common prefixes as directories. The options are those of `ringcache.Client`.

    It caches no listing, and never reports a failed request as an absent file, as the base class does.
    """

    protocol = "ringcache"
    transaction_type = MarkerLastTransaction

    def __init__(self, endpoints: str | Sequence[str] | None = None, **options: Any) -> None:
        super().__init__()
        for name in ("asynchronous", "auto_mkdir", "use_listings_cache"):  # Libraries pass these to any file system.
            options.pop(name, None)
        if options.pop("anon", False):  # pandas tries this after a PermissionError.
            raise PermissionError(errno.EACCES, "anon is True, but the cluster needs an access key with a grant")
        self.client = Client(endpoints, **options)
        self._open_transactions: list[MarkerLastTransaction] = []  # Each later one is a signal handler's.

    @property
    def transaction(self) -> MarkerLastTransaction:
        return MarkerLastTransaction(self)

    def start_transaction(self) -> MarkerLastTransaction:
        (transaction := self.transaction).start()
        return transaction

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        return super()._strip_protocol(strip_scheme(path) if isinstance(path, str) else path)

    def info(self, path: str, **_: Any) -> _Info:
        path = self._strip_protocol(path)
        if "/" in path:
            with contextlib.suppress(FileNotFoundError):
                return _describe_entry(path, self.client.stat(path))
        if path and not list(self.client.list_entries(path + "/", delimiter="/", limit=1)) and "/" in path:
            check_duckdb_path(path)
            raise _new_error(errno.ENOENT, path)
        return _describe_entry(path, None)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        """Store nothing: fsspec makes the parent directory of each file that it writes, even in a transaction."""
        adapt_lightning(RingcacheFileSystem)

    def _find_info(self, path: str) -> _Info:
        try:
            return self.info(path)
        except FileNotFoundError:
            return {}

    def exists(self, path: str, **_: Any) -> bool:
        return bool(self._find_info(path))

    def isdir(self, path: str) -> bool:
        return self._find_info(path).get("type") == "directory"

    def isfile(self, path: str) -> bool:
        return self._find_info(path).get("type") == "file"

    def modified(self, path: str) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(self.client.stat(self._strip_protocol(path)).last_modified, datetime.UTC)

    def sizes(self, paths: list[str]) -> list[int]:
        versions = call_in_batches(self.client.stat_batch, [self._strip_protocol(path) for path in paths])
        return [
            version.size if isinstance(version, Version) else self.size(path)
            for path, version in zip(paths, versions, strict=True)
        ]

    def _describe_children(self, path: str, entries: Iterable[Entry]) -> list[_Info]:
        """No path names the directory between two slashes, so its entries are listed with those of its parent."""
        infos = []
        for entry in entries:
            if entry.path == path + "//":
                infos += self._describe_children(path + "/", self.client.list_entries(entry.path, delimiter="/"))
            elif entry.path != path + "/":
                infos.append(_describe_entry(*entry))
        return infos

    def _list_siblings(self, paths: Iterable[str]) -> Iterator[tuple[str, list[_Info]]]:
        for path, entries in self.client._list_directories(paths):
            yield path, self._describe_children(path, entries)

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        path, is_url = self._strip_protocol(path), "://" in str(path)
        check_duckdb_path(path)
        record_listing(path if is_url else None)
        if not path:
            infos = [_describe_entry(bucket, None) for bucket in self.client.list_buckets()]
        elif entries := list(self.client.list_entries(path + "/", delimiter="/")):
            infos = self._describe_children(path, entries)
        else:
            infos = [_describe_entry(path, self.client.stat(path))] if "/" in path else []
        return infos if detail else [info["name"] for info in infos]

    def walk(self, path: str, *arguments: Any, **options: Any) -> Iterator[tuple[str, Any, Any]]:
        return walk_tree(self.ls, self._strip_protocol(path), *arguments, **options)

    def find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **_: Any
    ) -> Any:
        """Without `maxdepth`, this takes one flat listing. With it, sibling directories are listed concurrently."""
        path = self._strip_protocol(path)
        if maxdepth is not None or not path:
            return super().find(path, maxdepth, withdirs, detail, list_siblings=self._list_siblings)
        infos: dict[str, _Info] = {}
        with contextlib.suppress(FileNotFoundError):
            for name, version in self.client.list_entries(path + "/"):
                if not name.endswith("/"):
                    infos[name] = _describe_entry(name, version)
                while withdirs and len(name := name.rpartition("/")[0]) >= len(path) and name not in infos:
                    infos[name] = _describe_entry(name, None)
        if not infos and (info := self._find_info(path)) and (withdirs or info["type"] == "file"):
            infos[path] = info
        return dict(sorted(infos.items())) if detail else sorted(infos)

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> Any:
        if options.get("assume_literal"):
            return super().expand_path(path, recursive, maxdepth, **options)
        return expand_sources(self, path, recursive, maxdepth, **options)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """A text or compressed file ends its write as a binary one does, and has `commit` and `discard` too."""
        path = self._strip_protocol(path)
        compression = get_compression(path, compression)
        adapt_codecs()
        binary_mode = get_binary_mode(mode)
        if binary_mode == "rb":
            return super().open(path, mode, compression=compression, **options)
        autocommit = options.get("autocommit")
        if not autocommit:
            check_transaction(self, path, binary_mode)
        file: Any = self._open(path, binary_mode, autocommit is None or autocommit)
        if (mode, compression) == ("wb", None) and is_called_by_duckdb():
            file._check_first_write = check_duckdb_output
        if compression is not None:
            file = compr[compression](file, mode=mode[0])
        if "b" not in mode:
            file = TextWriter(file, **{name: options.get(name) for name in ("encoding", "errors", "newline")})
        if not autocommit:
            try:
                add_to_transaction(self, file, binary_mode)
            except BaseException:
                file.discard()
                raise
        return file

    def _open(
        self, path: str, mode: str = "rb", autocommit: bool = True, listed_version: Version | None = None, **_: Any
    ) -> FileReader | AtomicWriter[Any]:
        mode = get_binary_mode(mode)
        if mode == "rb":
            file = self.client.open(path, listed_version)
            file._is_wrapped = infer_compression(path) is not None  # The program may decompress it.
            file._check_first_read = functools.partial(self._check_first_read, file.version)
            return file
        if "x" in mode and self.isfile(path):
            raise _new_error(errno.EEXIST, path)
        if mode in ("wb", "xb"):
            return self.client._start_write(path, {}, exclusive=mode == "xb", autocommit=autocommit)
        writer = SpooledWriter(self.client, path, mode, autocommit=autocommit)
        if mode == "ab" and writer._base is not None:
            _range_history.record_append(self._get_history_key(path), writer._base)
        return writer

    def _get_history_key(self, path: str) -> tuple[object, str]:
        return self.client._sidecar, path

    def _check_first_read(self, version: Version, read: Range, has_sought_end: bool) -> None:
        positions, key = get_positions(read, version.size), self._get_history_key(read.path)
        # An old index can supply the offset of a range that ends at the end of the file.
        is_restart = 0 in positions or (FILE_END in positions and has_sought_end)
        if read == Range(read.path):
            _range_history.discard_other_version(key, version)
        elif not _range_history.admit_read(key, version, [positions], is_restart=is_restart):
            raise new_mixed_versions_error(read.path)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        return unwrap_result(self._read_slices([(self._strip_protocol(path), start, end)])[0])

    def _read_slice_by_size(self, path: str, start: int | None, end: int | None) -> tuple[bytes, Version] | OSError:
        try:
            with self.client.open(path) as file:
                selected = range(file.size)[start:end]
                file.seek(selected.start)
                return file.read(len(selected)), file.version
        except OSError as error:
            return error

    def _read_slices(self, slices: list[_Slice]) -> list[bytes | OSError]:
        """Return the bytes of each slice, unless those of its path are of two versions or continue an outdated read."""
        reads = [_convert_slice(*arguments) for arguments in slices]
        batched = call_in_batches(self.client._read_with_versions, [read for read in reads if read])
        results: list[bytes | OSError] = []
        successes: dict[str, list[tuple[int, Version]]] = collections.defaultdict(list)
        for index, (arguments, read) in enumerate(zip(slices, reads, strict=True)):
            result = next(batched) if read else self._read_slice_by_size(*arguments)
            results.append(result if isinstance(result, OSError) else result[0])
            if not isinstance(result, OSError):
                successes[arguments[0]].append((index, result[1]))
        for path, versions in successes.items():
            version, partial_reads = (
                versions[0][1],
                [reads[index] for index, _ in versions if reads[index] != Range(path)],
            )
            positions = [get_positions(read, version.size) if read else frozenset({FILE_END}) for read in partial_reads]
            # No index supplies a negative offset. It can supply 0, for the first chunk.
            is_suffix = all(read is not None and read.offset < 0 for read in partial_reads)
            if any(other.etag != version.etag for _, other in versions) or (
                positions
                and not _range_history.admit_read(self._get_history_key(path), version, positions, is_restart=is_suffix)
            ):
                for index, _ in versions:
                    results[index] = new_mixed_versions_error(path)
            elif not positions:
                _range_history.record_whole_read(self._get_history_key(path))
        return results

    def cat_ranges(
        self,
        paths: list[str],
        starts: _Bounds,
        ends: _Bounds,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> Any:
        start_list, end_list = (
            bounds if isinstance(bounds, list) else [bounds] * len(paths) for bounds in (starts, ends)
        )
        results = self._read_slices(list(zip(self._strip_protocol(paths), start_list, end_list, strict=True)))
        return list(results if on_error == "return" else map(unwrap_result, results))

    def cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        paths = self.expand_path(path, recursive=recursive, maxdepth=options.get("maxdepth"))
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(path, **options)
        contents = {}
        for name, result in zip(paths, self.cat_ranges(paths, options.get("start"), options.get("end")), strict=True):
            if isinstance(result, Exception):
                if on_error == "omit" or (recursive and self.isdir(name)):
                    continue
                if on_error == "raise":
                    raise result
            contents[name] = result
        return contents

    def pipe(self, path: str | dict[str, bytes], value: bytes | None = None, **options: Any) -> None:
        with report_partial_outcome():
            super().pipe(path, value, **options)

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **_: Any) -> None:
        with self.open(path, get_transfer_mode(mode)) as file:
            file.write(value)

    # The base class derives the pairs of a tree, and calls cp_file, get_file or put_file on each. With `planned_pairs`,
    # those only collect them, so that all can be checked and ordered before the first is transferred.

    def cp_file(self, path1: str, path2: str, planned_pairs: _Pairs | None = None, **_: Any) -> None:
        if planned_pairs is None:
            self.copy([path1], [path2])
        else:
            planned_pairs.append((self._strip_protocol(path1), self._strip_protocol(path2)))

    def get_file(self, rpath: str, lpath: Any = None, *args: Any, planned_pairs: Any = None, **options: Any) -> None:
        if planned_pairs is None:
            listed = options.pop("listed_markers", {}).get(rpath)
            if listed is not None:
                self.client.sync(rpath)  # The cache can have the files of a later run, and still the listed marker.
                if self.client.stat(rpath) != listed:
                    raise new_rewritten_marker_error(rpath)
                options["listed_version"] = listed
            is_new_file = isinstance(lpath, str | os.PathLike) and not os.path.lexists(lpath)
            try:
                super().get_file(rpath, lpath, *args, **options)
            except BaseException:
                if is_new_file:
                    with contextlib.suppress(OSError):
                        os.remove(lpath)
                raise
        else:
            planned_pairs.append((self._strip_protocol(rpath), lpath))

    def put_file(self, lpath: Any, rpath: str, *args: Any, planned_pairs: Any = None, **options: Any) -> None:
        if planned_pairs is None:
            upload_file(self, lpath, rpath, *args, **options)
        else:
            planned_pairs.append((lpath, self._strip_protocol(rpath)))

    def _find_directories(self, paths: list[str]) -> set[str]:
        keys = [path for path in paths if "/" in path]
        absent = []
        for path, version in zip(keys, call_in_batches(self.client.stat_batch, keys), strict=True):
            if not isinstance(version, Version):
                raise_unless_absent(version)
                absent.append(path)
        buckets = {path for path in paths if "/" not in path and self.isdir(path)}
        return buckets.union(self.client._find_nonempty_directories(absent))

    def _get_listed_prefixes(self, sources: Any, destinations: Any, recursive: bool) -> tuple[str, ...]:
        """Return the directories under which a transfer finds its sources by a listing."""
        if are_lists(sources, destinations):
            return ()
        prefixes = set()
        for path in self._strip_protocol(sources if isinstance(sources, list) else [sources]):
            if glob.has_magic(path):
                prefixes.add(re.split(r"[*?[]", path)[0].rpartition("/")[0] + "/")
            elif recursive:
                prefixes.add(path + "/")
        return tuple(prefixes - {"/"})

    def _list_pairs(
        self, plan: Callable[..., None], prefixes: tuple[str, ...], *, can_omit_markers: bool
    ) -> tuple[_Pairs, _Markers]:
        """Return the pairs of `plan`, and the versions of the commit markers under `prefixes` that they belong to.

        Only a listing that starts after a marker was seen has every file that the marker publishes.
        With `can_omit_markers`, the markers that are new in the last listing are left out.
        """
        synced_at = time.monotonic()
        for prefix in prefixes:  # A later `rm`, and a copy within the store, act on the store's versions.
            self.client.sync_prefix(prefix)
        versions: _Markers = {}
        unseen: list[str] = []
        for listing_count in itertools.count(1):
            pairs: _Pairs = []
            plan(planned_pairs=pairs)
            sources = list({source for source, _ in pairs if source.startswith(prefixes)})
            stages = self.client._get_marker_stages(sources)
            markers = {source: stage for source, stage in zip(sources, stages, strict=True) if stage}
            for directory in self._find_directories([path for path in markers if path not in versions]):
                del markers[directory]
            previous_stage = max((markers.get(path, 0) for path in unseen), default=0)
            unseen = [path for path in markers if path not in versions]
            if not unseen or listing_count == _MAX_LISTING_COUNT:
                break
            for path, version in zip(unseen, call_in_batches(self.client.stat_batch, unseen), strict=True):
                if isinstance(version, Version):
                    versions[path] = version
                else:
                    raise_unless_absent(version)
            new_versions = {path: versions[path] for path in unseen if path in versions}
            if self.client._has_recent_marker(new_versions, time.monotonic() - synced_at):
                # The next listing needs the files of each rewrite that keeps the version.
                time.sleep(_MARKER_SETTLE_TIME)
                synced_at = time.monotonic()
                for prefix in prefixes:
                    self.client.sync_prefix(prefix)
        # A marker that was new in the previous listing can publish one of a lower stage that only the last one has.
        if unseen and (not can_omit_markers or any(markers[path] < previous_stage for path in unseen)):
            raise new_rewritten_marker_error(unseen[0])
        pairs = [pair for pair in pairs if pair[0] in versions or pair[0] not in markers]
        return pairs, versions

    def _plan_copy(
        self, path1: Any, path2: Any, recursive: bool, maxdepth: int | None, *, can_omit_markers: bool
    ) -> tuple[_Pairs, set[str], _Markers]:
        """Return the pairs of objects, the sources that are directories, and the versions of listed commit markers."""
        prefixes = self._get_listed_prefixes(path1, path2, recursive)
        plan = functools.partial(
            plan_transfer, super().copy, self, path1, self, path2, recursive=recursive, maxdepth=maxdepth
        )
        pairs, listed_markers = self._list_pairs(plan, prefixes, can_omit_markers=can_omit_markers)
        directories = self._find_directories([source for source, _ in pairs])
        if recursive and are_lists(path1, path2):
            check_directories_are_expanded(self, path1, directories)
        # A directory has an object only if a writer has stored a marker, whose key ends in a slash.
        markers = [(old + "/", new + "/") for old, new in pairs if old in directories and "/" in old and "/" in new]
        versions = call_in_batches(self.client.stat_batch, [source for source, _ in markers])
        objects = [pair for pair in pairs if pair[0] not in directories]
        for pair, version in zip(markers, versions, strict=True):
            if isinstance(version, Version):
                objects.append(pair)
            else:
                raise_unless_absent(version)
        return list(dict.fromkeys(objects)), directories, listed_markers

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **_: Any,
    ) -> None:
        """Copy commit markers last, and nothing if a destination is also a source or has two sources."""
        path1, path2 = convert_path_lists(path1, path2)
        skip_absent = recursive if on_error is None else on_error != "raise"
        pairs, _directories, markers = self._plan_copy(path1, path2, recursive, maxdepth, can_omit_markers=True)
        self.client._copy_pairs(pairs, markers, skip_absent=skip_absent)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        """Copy as `copy` does, and then delete exactly the versions that were copied."""
        path1, path2 = convert_path_lists(path1, path2)
        source, destination = self._strip_protocol([path1, path2])
        if source == destination:
            return
        if isinstance(source, str) and isinstance(destination, str) and destination.startswith(source + "/"):
            raise OSError(errno.EINVAL, f"the destination {destination!r} is inside the source", source)
        if isinstance(source, str) and not recursive and self.isdir(source):
            raise _new_error(errno.EISDIR, source)
        pairs, directories, markers = self._plan_copy(path1, path2, recursive, maxdepth, can_omit_markers=False)
        if directories and (not recursive or isinstance(destination, list)):  # Their files are not among the pairs.
            raise _new_error(errno.EISDIR, min(directories))
        self.client._move_pairs(omit_unmoved_pairs(pairs), markers)

    def _order_transfer(
        self, pairs: _Pairs, names: _Pairs, directories: set[str], *, is_listed: bool
    ) -> tuple[list[str], list[str]]:
        """Return the sources and the destinations of `pairs`, markers last. `names` has their canonical paths."""
        object_pairs = (
            (source + "/", destination + "/") if source in directories else (source, destination)
            for source, destination in names
        )
        ordered = [pairs[index] for index in self.client._plan_transfer(object_pairs, is_listed=is_listed)]
        return [source for source, _ in ordered], [destination for _, destination in ordered]

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        rpath, lpath = convert_path_lists(rpath, lpath)
        plan = functools.partial(
            plan_transfer,
            super().get,
            self,
            rpath,
            LocalFileSystem(),
            lpath,
            recursive=recursive,
            maxdepth=maxdepth,
            **options,
        )
        pairs, markers = self._list_pairs(
            plan, self._get_listed_prefixes(rpath, lpath, recursive), can_omit_markers=True
        )
        if isinstance(lpath, str):
            check_outputs_are_inside(lpath, pairs)
        names = [(source, get_output_name(output)) for source, output in pairs]
        directories = self._find_directories([source for source, _ in names])
        if recursive and are_lists(rpath, lpath):
            check_directories_are_expanded(self, rpath, directories)
        ordered = self._order_transfer(pairs, names, directories, is_listed=not are_lists(rpath, lpath))
        super().get(*ordered, callback=callback, listed_markers=markers, **options)

    def _list_local_pairs(
        self, plan: Callable[..., None], *, is_listed: bool
    ) -> tuple[_Pairs, dict[str, LocalVersion]]:
        """As `_list_pairs` does, return the pairs of a walk that started after each of its commit markers was seen."""
        versions: dict[str, LocalVersion] = {}
        for _ in range(_MAX_LISTING_COUNT):
            pairs: _Pairs = []
            plan(planned_pairs=pairs)
            stages = self.client._get_marker_stages(destination for _, destination in pairs if is_listed)
            markers = itertools.compress((source for source, _ in pairs), stages)
            unseen = [path for path in markers if path not in versions and os.path.isfile(path)]
            if not unseen:
                return pairs, versions
            versions.update((path, get_local_version(path)) for path in unseen)
        raise new_rewritten_marker_error(unseen[0])

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        lpath, rpath = convert_path_lists(lpath, rpath)
        plan = functools.partial(
            plan_transfer,
            super().put,
            LocalFileSystem(),
            lpath,
            self,
            rpath,
            recursive=recursive,
            maxdepth=maxdepth,
            **options,
        )
        is_walked = not are_lists(lpath, rpath) and (
            recursive or any(glob.has_magic(str(path)) for path in (lpath if isinstance(lpath, list) else [lpath]))
        )
        selected_paths = list_selected_paths(lpath, recursive, maxdepth) if is_walked else []
        pairs, markers = self._list_local_pairs(plan, is_listed=is_walked)
        check_files_are_planned(selected_paths, (source for source, _ in pairs))
        names = [(os.path.abspath(source), destination) for source, destination in pairs]
        directories = {source for source, _ in names if os.path.isdir(source)}
        if recursive and are_lists(lpath, rpath):
            check_directories_are_expanded(LocalFileSystem(), lpath, directories)
        ordered = self._order_transfer(pairs, names, directories, is_listed=not are_lists(lpath, rpath))
        with report_partial_outcome():
            super().put(*ordered, callback=callback, listed_markers=markers, **options)

    def rm_file(self, path: str, *, permanent: bool = False) -> None:
        self.client.delete(self._strip_protocol(path), permanent=permanent)

    def rm(
        self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None, *, permanent: bool = False
    ) -> None:
        """Delete commit markers first. With `permanent`, the trash gets no copies."""
        for prefix in self._get_listed_prefixes(path, None, recursive):  # A cached listing can lack a marker.
            self.client.sync_prefix(prefix)
        names = self.expand_path(path, recursive=recursive, maxdepth=maxdepth)
        directories = self._find_directories(names)
        if directories and not recursive and names == [self._strip_protocol(path)]:
            raise _new_error(errno.EISDIR, names[0])
        paths = (name + "/" if name in directories else name for name in names if "/" in name)
        self.client._delete_paths(paths, permanent=permanent)


adapt_directory_wrapper(RingcacheFileSystem)
adapt_local_caches(RingcacheFileSystem)
adapt_mapper(RingcacheFileSystem)
adapt_open_files(RingcacheFileSystem)
adapt_zip_archives()
