"""The local files in which `simplecache::` and `filecache::` keep downloaded objects."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

_MAX_DOWNLOAD_COUNT = 3


def get_cached_name(cache: Any, path: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(path)))


def _get_tombstone(cache: Any, path: str) -> Path:
    """A copy is outdated unless it is newer than this empty file. Its modification time is its download's start."""
    directory, base_name = os.path.split(get_cached_name(cache, path))
    return Path(directory, ".ringcache-outdated", base_name)


def _get_modification_time(name: str | Path) -> int | None:
    try:
        return os.stat(name).st_mtime_ns
    except FileNotFoundError:
        return None


def is_copy_outdated(cache: Any, path: str) -> bool:
    if (changed_at := _get_modification_time(_get_tombstone(cache, path))) is None:
        return False
    return changed_at >= (_get_modification_time(get_cached_name(cache, path)) or 0)


def mark_copy_outdated(cache: Any, path: str) -> None:
    """The copy stays: a reader can be about to open it, and a program can hold its name from `fsspec.open_local`."""
    downloaded_at = _get_modification_time(get_cached_name(cache, path))
    if downloaded_at is not None and not is_copy_outdated(cache, path):
        tombstone = _get_tombstone(cache, path)
        tombstone.parent.mkdir(exist_ok=True)
        tombstone.open("a").close()
        os.utime(tombstone, ns=(downloaded_at, downloaded_at))


def record_change(cache: Any, path: str) -> None:
    """Expire the copy of `path`, and each download that is in progress and would replace it."""
    mark_copy_outdated(cache, path)
    with contextlib.suppress(FileNotFoundError):
        os.utime(_get_tombstone(cache, path))
    mark_copy_outdated(cache, path)  # The copy's time can be in the future.


def remove_cached_copy(cache: Any, path: str) -> None:
    with contextlib.suppress(OSError):  # A full disk must not fail a write that is stored.
        record_change(cache, path)
    with contextlib.suppress(FileNotFoundError):
        os.remove(get_cached_name(cache, path))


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
            os.remove(cached_name)
        raise
