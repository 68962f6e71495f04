"""The upload of one local file."""

import os
import shutil
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK

from ._modes import get_transfer_mode


def upload_file(
    file_system: Any, lpath: Any, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any
) -> None:
    """The base class overwrites in every mode. For "create", it only calls `exists` first."""
    if mode == "overwrite" or os.path.isdir(lpath):
        AbstractFileSystem.put_file(file_system, lpath, rpath, callback, mode=mode, **options)
        return
    with open(lpath, "rb") as source, file_system.open(rpath, get_transfer_mode(mode), **options) as destination:
        callback.set_size(os.path.getsize(lpath))
        shutil.copyfileobj(source, destination)
        callback.relative_update(source.tell())
