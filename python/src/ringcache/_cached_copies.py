"""The local files in which `simplecache::` and `filecache::` keep downloaded objects."""

import contextlib
import os
from pathlib import Path
from typing import Any


def get_cached_name(cache: Any, path: str) -> str:
    return str(os.path.join(cache.storage[-1], cache._mapper(path)))


def remove_cached_copy(cache: Any, path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        os.remove(get_cached_name(cache, path))


def _get_tombstone(cache: Any, path: str) -> Path:
    directory, base_name = os.path.split(get_cached_name(cache, path))
    return Path(directory, ".ringcache-outdated", base_name)


def mark_copy_outdated(cache: Any, path: str) -> None:
    """The copy stays until the next read: a program can hold its name from `fsspec.open_local`, and remove `path`."""
    if os.path.isfile(get_cached_name(cache, path)):
        tombstone = _get_tombstone(cache, path)
        tombstone.parent.mkdir(exist_ok=True)
        tombstone.touch()


def remove_outdated_copy(cache: Any, path: str) -> None:
    tombstone = _get_tombstone(cache, path)
    if os.path.isfile(tombstone):
        remove_cached_copy(cache, path)
        tombstone.unlink(missing_ok=True)
