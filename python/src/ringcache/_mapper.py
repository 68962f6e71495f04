"""Makes fsspec's mapper report a failed deletion, and take no key for a pattern.

`fsspec.get_mapper` builds one without asking the file system.
"""

import contextlib
import glob
from collections.abc import Iterable
from typing import Any

from fsspec.mapping import FSMap

from ._chain import chain_contains


def adapt_mapper(file_system_type: type) -> None:
    """fsspec's `clear` hides every error, and its `del` raises KeyError, which `pop` hides. Other mappers stay so."""
    original_clear, original_delete = FSMap.clear, FSMap.__delitem__
    original_get, original_delete_keys = FSMap.__getitem__, FSMap.delitems

    def is_like_pattern(mapper: Any, key: str) -> bool:
        return glob.has_magic(mapper._key_to_str(key)) and chain_contains(mapper.fs, file_system_type)

    def clear(mapper: Any) -> None:
        if not chain_contains(mapper.fs, file_system_type):
            original_clear(mapper)
            return
        with contextlib.suppress(FileNotFoundError):
            if mapper.fs.exists(mapper.root):
                mapper.fs.rm(mapper.root, True)

    def delete_key(mapper: Any, key: str) -> None:
        if not chain_contains(mapper.fs, file_system_type):
            original_delete(mapper, key)
            return
        try:
            (mapper.fs.rm_file if is_like_pattern(mapper, key) else mapper.fs.rm)(mapper._key_to_str(key))
        except mapper.missing_exceptions as error:
            raise KeyError(key) from error

    def delete_keys(mapper: Any, keys: Iterable[str]) -> None:
        keys = list(keys)
        existing = [key for key in keys if not is_like_pattern(mapper, key) or key in mapper]
        if existing or not keys:
            original_delete_keys(mapper, existing)

    def get_value(mapper: Any, key: str, default: Any = None) -> Any:
        if not is_like_pattern(mapper, key):
            return original_get(mapper, key, default)
        try:
            return mapper.fs.cat_file(mapper._key_to_str(key))
        except mapper.missing_exceptions as error:
            if default is not None:
                return default
            raise KeyError(key) from error

    FSMap.clear, FSMap.__delitem__ = clear, delete_key
    FSMap.__getitem__, FSMap.delitems = get_value, delete_keys
