"""The upload of one local file, for this package's file system and for a transaction of a local cache."""

import os
import shutil
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK


def upload_file(
    file_system: Any, lpath: Any, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any
) -> None:
    """With `mode="create"`, the base class calls `exists` and then replaces an object that has been written since."""
    if mode != "create" or os.path.isdir(lpath):
        AbstractFileSystem.put_file(file_system, lpath, rpath, callback, mode=mode, **options)
        return
    with open(lpath, "rb") as source, file_system.open(rpath, "xb", **options) as destination:
        callback.set_size(os.path.getsize(lpath))
        shutil.copyfileobj(source, destination)
        callback.relative_update(source.tell())
