"""The local files in which `simplecache::` and `filecache::` keep downloaded objects.

fsspec downloads straight into a copy, and indexes it first. Other readers would take a partial or old file for it.
Here a copy is served only with a record of the version that the cluster returns now.
"""

import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any, BinaryIO

from fsspec import AbstractFileSystem
from fsspec.implementations.cached import SimpleCacheFileSystem

from ._errors import report_local_failure

_MAX_DOWNLOAD_COUNT = 3
_RECORD_DIRECTORY = ".ringcache-versions"


def _format_record(copy: BinaryIO, version_key: str) -> bytes:
    """A record also identifies its file, because another process can replace the copy before it replaces the record."""
    status = os.fstat(copy.fileno())
    return f"1 {version_key} {status.st_ino} {status.st_size} {status.st_mtime_ns}".encode()


def _open_current_copy(cache: Any, path: str, version_key: str) -> BinaryIO | None:
    if not cache._check_file(path):  # This applies the expiry of `filecache::`.
        return None
    base_name = cache._mapper(path)
    for storage in cache.storage:
        with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:
            copy = stack.enter_context(open(os.path.join(storage, base_name), "rb"))
            if Path(storage, _RECORD_DIRECTORY, base_name).read_bytes() == _format_record(copy, version_key):
                stack.pop_all()
                return copy
    return None


def _download_object(cache: Any, path: str, version_key: str, output: BinaryIO) -> str:
    """Return the `ukey` from before the download, so that old bytes are never taken for a later version."""
    next_key = version_key
    for _ in range(_MAX_DOWNLOAD_COUNT):  # An overtaken download would replace the copy of the later version.
        output.seek(0)
        output.truncate()
        with cache.fs.open(path, "rb", compression=cache.compression) as source:
            shutil.copyfileobj(source, output, AbstractFileSystem.blocksize)
        version_key, next_key = next_key, cache.fs.ukey(path)
        if version_key == next_key:
            break
    output.flush()
    os.fdatasync(output.fileno())  # After a failed write-back or a power loss, the copy could have zeros.
    return version_key


def _create_copy(cache: Any, path: str, version_key: str) -> BinaryIO:
    base_name, started_at = cache._mapper(path), time.time()
    copy_path, record_path = Path(cache.storage[-1], base_name), Path(cache.storage[-1], _RECORD_DIRECTORY, base_name)
    with contextlib.ExitStack() as stack:
        with report_local_failure(path):
            cache._mkcache()
            directory = stack.enter_context(tempfile.TemporaryDirectory(prefix=".ringcache-", dir=cache.storage[-1]))
            output = stack.enter_context(open(os.path.join(directory, "download"), "wb"))
        version_key = _download_object(cache, path, version_key, output)
        with report_local_failure(path):
            (private_record := Path(directory, "record")).write_bytes(_format_record(output, version_key))
            for parent in (copy_path.parent, record_path.parent):
                parent.mkdir(parents=True, exist_ok=True)
            if not isinstance(cache, SimpleCacheFileSystem):
                details = {"original": path, "fn": base_name, "blocks": True, "time": started_at, "uid": version_key}
                cache._metadata.update_file(path, details)
            copy: Any = open(output.name, "rb")  # noqa: SIM115
            copy.raw.name = str(copy_path)  # `open_local` returns it.
            os.replace(private_record, record_path)
            os.replace(output.name, copy_path)
            if not isinstance(cache, SimpleCacheFileSystem):
                cache.save_cache()
    cache._cache_size = None
    return copy  # type: ignore[no-any-return]


def open_cached_copy(cache: Any, path: str) -> Any:
    """Open the copy of `path` in the local cache `cache`, after downloading it unless it has the current version."""
    version_key = cache.fs.ukey(path)
    file: Any = _open_current_copy(cache, path, version_key) or _create_copy(cache, path, version_key)
    file.original = path  # TarFileSystem infers the compression from it.
    file.size = os.fstat(file.fileno()).st_size  # `read_block`, and `cat_file` with a negative offset, need it.
    return file
