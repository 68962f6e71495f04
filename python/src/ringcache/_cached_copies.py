"""The local files in which `simplecache::` and `filecache::` keep downloaded objects."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ._chain import iterate_chain

_MAX_DOWNLOAD_COUNT = 3


def get_cached_name(cache: Any, path: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(path)))


def _get_tombstone(cached_name: str) -> Path:
    """A copy is outdated unless it is newer than this empty file. Its modification time is its download's start."""
    directory, base_name = os.path.split(cached_name)
    return Path(directory, ".ringcache-outdated", base_name)


def _get_modification_time(name: str | Path) -> int | None:
    try:
        return os.stat(name).st_mtime_ns
    except FileNotFoundError:
        return None


def is_copy_outdated(cached_name: str) -> bool:
    if (changed_at := _get_modification_time(_get_tombstone(cached_name))) is None:
        return False
    return changed_at >= (_get_modification_time(cached_name) or 0)


def _remove_copy(cached_name: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(cached_name)


def mark_copy_outdated(cached_name: str) -> None:
    """The copy stays: a reader can be about to open it, and a program can hold its name from `fsspec.open_local`."""
    downloaded_at = _get_modification_time(cached_name)
    if downloaded_at is None or is_copy_outdated(cached_name):
        return
    tombstone = _get_tombstone(cached_name)
    try:
        tombstone.parent.mkdir(exist_ok=True)
        tombstone.open("a").close()
        try:
            os.utime(tombstone, ns=(downloaded_at, downloaded_at))
        except PermissionError:  # A user who does not own the tombstone can set only the current time.
            os.utime(tombstone)
            if tombstone.stat().st_mtime_ns < downloaded_at:
                raise
    except OSError:  # The disk is full, or the tombstone is read-only.
        _remove_copy(cached_name)


def record_change(cache: Any, path: str) -> None:
    """Expire the copy of `path`, and each download that is in progress and would replace it."""
    cached_name = get_cached_name(cache, path)
    mark_copy_outdated(cached_name)
    with contextlib.suppress(OSError):
        os.utime(_get_tombstone(cached_name))
    mark_copy_outdated(cached_name)  # The copy's time can be in the future.
    *_, target = iterate_chain(cache)
    if target._intrans:  # The write is stored at the transaction's end, so a read can cache the old bytes until then.
        target.transaction.changed_copies.append((cache, path))


def _download_atomically(cached_name: str, download: Callable[[str], None]) -> None:
    os.makedirs(os.path.dirname(cached_name), exist_ok=True)
    directory = tempfile.mkdtemp(prefix=".ringcache-", dir=os.path.dirname(cached_name))
    try:
        started_at = os.stat(directory).st_mtime_ns
        download(private_name := os.path.join(directory, "download"))
        with contextlib.suppress(OSError):  # Reads must work on a file system that cannot set times.
            os.utime(private_name, ns=(started_at, started_at))
        os.replace(private_name, cached_name)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def replace_cached_copy(file_system: Any, path: str, cached_name: str, download: Callable[[str], None]) -> None:
    """Call `download` with a private name, and rename the result: other readers take any file for a complete copy.

    A change of `path` during its first download leaves no tombstone, so the download is repeated.
    """
    try:
        etag = file_system.info(path).get("etag")
        for _ in range(_MAX_DOWNLOAD_COUNT):
            _download_atomically(cached_name, download)
            previous_etag, etag = etag, file_system.info(path).get("etag")
            if etag == previous_etag:
                break
    except BaseException:
        with contextlib.suppress(OSError):  # The object can have been removed during the download.
            mark_copy_outdated(cached_name)
        raise
