"""Makes fsspec's mapper report a failed deletion. `fsspec.get_mapper` builds one without asking the file system."""

import contextlib
from typing import Any

from fsspec.mapping import FSMap

from ._chain import chain_contains


def adapt_mapper(file_system_type: type) -> None:
    """fsspec's `clear` hides every error, and its `del` raises KeyError, which `pop` hides. Other mappers stay so."""
    original_clear, original_delete = FSMap.clear, FSMap.__delitem__

    def clear(mapper: Any) -> None:
        if not chain_contains(mapper.fs, file_system_type):
            original_clear(mapper)
            return
        with contextlib.suppress(FileNotFoundError):
            mapper.fs.rm(mapper.root, True)

    def delete_key(mapper: Any, key: str) -> None:
        if not chain_contains(mapper.fs, file_system_type):
            original_delete(mapper, key)
            return
        try:
            mapper.fs.rm(mapper._key_to_str(key))
        except mapper.missing_exceptions as error:
            raise KeyError(key) from error

    FSMap.clear, FSMap.__delitem__ = clear, delete_key
