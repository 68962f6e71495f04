"""Client of a ringcache cluster. The file system is in ringcache.fsspec, and the datasets are in ringcache.torch."""

from ._batches import MAX_BATCH_SIZE
from ._client import Client
from ._errors import InternalError, RingcacheError, UnavailableError, VersionChangedError
from ._reader import FileReader
from ._types import Entry, Range, TrashEntry, Version
from ._writer import FileWriter

__all__ = [
    "MAX_BATCH_SIZE",
    "Client",
    "Entry",
    "FileReader",
    "FileWriter",
    "InternalError",
    "Range",
    "RingcacheError",
    "TrashEntry",
    "UnavailableError",
    "Version",
    "VersionChangedError",
]
