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


def remove_cached_copy(cache: Any, path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(get_cached_name(cache, path))


def _get_tombstone(cache: Any, path: str) -> Path:
    directory, base_name = os.path.split(get_cached_name(cache, path))
    return Path(directory, ".ringcache-outdated", base_name)


def mark_copy_outdated(cache: Any, path: str) -> None:
    """Give the copy a tombstone with its modification time, which the next download changes.

    The copy stays: a reader can be about to open it, and a program can hold its name from `fsspec.open_local`.
    """
    with contextlib.suppress(FileNotFoundError):
        modified_at = os.stat(get_cached_name(cache, path)).st_mtime_ns
        tombstone = _get_tombstone(cache, path)
        tombstone.parent.mkdir(exist_ok=True)
        tombstone.open("a").close()
        os.utime(tombstone, ns=(modified_at, modified_at))


def is_copy_outdated(cache: Any, path: str) -> bool:
    try:
        return _get_tombstone(cache, path).stat().st_mtime_ns == os.stat(get_cached_name(cache, path)).st_mtime_ns
    except FileNotFoundError:
        return False


def replace_cached_copy(file_system: Any, path: str, cached_name: str, download: Callable[[str], None]) -> None:
    """Call `download` with a private name, and rename the result: other readers take any file for a complete copy.

    A change of `path` during the download finds no copy to expire, so the download is repeated.
    """
    os.makedirs(os.path.dirname(cached_name), exist_ok=True)
    directory = tempfile.mkdtemp(prefix=".ringcache-", dir=os.path.dirname(cached_name))
    try:
        etag = file_system.info(path).get("etag")
        for _ in range(_MAX_DOWNLOAD_COUNT):
            download(private_name := os.path.join(directory, "download"))
            os.replace(private_name, cached_name)
            previous_etag, etag = etag, file_system.info(path).get("etag")
            if etag == previous_etag:
                break
    except BaseException:
        with contextlib.suppress(OSError):  # The index of `filecache::` already takes the old copy for the new version.
            os.remove(cached_name)
        raise
    finally:
        shutil.rmtree(directory, ignore_errors=True)
