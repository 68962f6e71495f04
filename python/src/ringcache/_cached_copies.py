"""The local files in which `simplecache::` and `filecache::` keep downloaded objects.

fsspec downloads straight into a copy, and indexes it first. Other readers would take a partial or old file for it.
"""

import os
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import SimpleCacheFileSystem

_MAX_DOWNLOAD_COUNT = 3


def _has_tombstone(cached_name: str) -> bool:
    """While local caches accepted writes, a write expired a copy with an empty file that is at least as new."""
    copy = Path(cached_name)
    try:
        return (copy.parent / ".ringcache-outdated" / copy.name).stat().st_mtime_ns >= copy.stat().st_mtime_ns
    except FileNotFoundError:
        return False


def _download_object(cache: Any, path: str, output_name: str) -> str:
    """Return the `ukey` from before the download, so that `check_files` never takes old bytes for a later version."""
    next_key: str = cache.fs.ukey(path)
    for _ in range(_MAX_DOWNLOAD_COUNT):  # An overtaken download would replace the copy of the later version.
        with cache.fs.open(path, "rb", compression=cache.compression) as source, open(output_name, "wb") as output:
            shutil.copyfileobj(source, output, AbstractFileSystem.blocksize)
        version_key, next_key = next_key, cache.fs.ukey(path)
        if version_key == next_key:
            break
    return version_key


def _create_copy(cache: Any, path: str) -> str:
    cache._mkcache()
    base_name, started_at = cache._mapper(path), time.time()
    cached_name: str = os.path.join(cache.storage[-1], base_name)
    with tempfile.TemporaryDirectory(prefix=".ringcache-", dir=cache.storage[-1]) as private_directory:
        private_name = os.path.join(private_directory, "download")
        version_key = _download_object(cache, path, private_name)
        os.makedirs(os.path.dirname(cached_name), exist_ok=True)
        os.replace(private_name, cached_name)
    if not isinstance(cache, SimpleCacheFileSystem):
        details = {"original": path, "fn": base_name, "blocks": True, "time": started_at, "uid": version_key}
        cache._metadata.update_file(path, details)
        cache.save_cache()
    cache._cache_size = None
    return cached_name


def open_cached_copy(cache: Any, path: str) -> Any:
    """Open the copy of `path` in the local cache `cache`, after downloading it if it is absent or has expired."""
    found = cache._check_file(path)
    cached_name = found[1] if isinstance(found, tuple) else found
    if not cached_name or _has_tombstone(cached_name):
        cached_name = _create_copy(cache, path)
    file: Any = open(cached_name, "rb")  # noqa: SIM115
    file.original = path  # TarFileSystem infers the compression from it.
    file.size = os.fstat(file.fileno()).st_size  # `read_block`, and `cat_file` with a negative offset, need it.
    return file
