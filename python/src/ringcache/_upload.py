"""The upload of local files."""

import os
import shutil
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK

from ._errors import new_rewritten_marker_error
from ._modes import get_transfer_mode

LocalVersion = tuple[int, int, int]


def get_local_version(file: str | int) -> LocalVersion:
    status = os.stat(file)
    return status.st_ino, status.st_size, status.st_ctime_ns


def upload_file(
    file_system: Any, lpath: Any, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any
) -> None:
    """The base class overwrites in every mode. For "create", it only calls `exists` first.

    A file in the option `listed_markers` is stored only with that version.
    """
    listed = options.pop("listed_markers", {}).get(lpath)
    if listed is None and (mode == "overwrite" or os.path.isdir(lpath)):
        AbstractFileSystem.put_file(file_system, lpath, rpath, callback, mode=mode, **options)
        return
    with open(lpath, "rb") as source, file_system.open(rpath, get_transfer_mode(mode), **options) as destination:
        callback.set_size(os.path.getsize(lpath))
        shutil.copyfileobj(source, destination)
        if listed is not None and get_local_version(source.fileno()) != listed:
            raise new_rewritten_marker_error(lpath)
        callback.relative_update(source.tell())
