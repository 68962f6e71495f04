"""Detects a library that applies the index of one version of a file to the bytes of another, in separate calls.

Such a library starts at the index, so its first read of a new version tells whether it has started over.
"""

import collections
import contextlib
import errno
import threading
from collections.abc import Hashable, Sequence
from typing import NamedTuple

from ._errors import VersionChangedError
from ._types import Range, Version

_MAX_RECORD_COUNT = 1 << 16

FILE_END = -1
"""The position of every read that ends at the end of its file, whatever the size."""


class _Record(NamedTuple):
    etag: str
    first_positions: frozenset[int]
    thread_id: int
    has_refused: bool = False


FILE_BOUNDARIES = frozenset({0, FILE_END})


def get_positions(read: Range, size: int) -> frozenset[int]:
    """Return the position of `read`, or both boundaries if it covers the file."""
    if read.length is None or read.offset + read.length == size:
        return FILE_BOUNDARIES if read.offset == 0 else frozenset({FILE_END})
    return frozenset({read.offset})


def new_mixed_versions_error(path: str) -> VersionChangedError:
    message = "the file was overwritten since other ranges of it were read: repeat the first of them, or read it whole"
    return VersionChangedError(errno.ESTALE, message, path)


class RangeHistory:
    """The version of each file that was last read in ranges. It has no lock, so that a fork can use it."""

    def __init__(self) -> None:
        self._records: collections.OrderedDict[Hashable, _Record] = collections.OrderedDict()

    def admit_read(
        self, key: Hashable, version: Version, positions: Sequence[frozenset[int]], *, is_restart: bool
    ) -> bool:
        """Record reads at `positions`. Return False if they seem to continue the read of another version.

        A read that began at either end of the file, where indexes are, is refused until it starts over: the retry of a
        library that has cached the index does not. Any other is refused once.
        """
        previous = self._records.get(key)
        first_positions, is_admitted = positions[0], True
        if previous is not None and (previous.etag == version.etag or not is_restart):
            first_positions = previous.first_positions
            is_admitted = previous.etag == version.etag or any(first_positions & other for other in positions)
        if previous is not None and not is_admitted and first_positions & FILE_BOUNDARIES:
            self._records[key] = previous._replace(has_refused=True)
        else:
            self._records[key] = _Record(version.etag, first_positions, threading.get_ident())
        with contextlib.suppress(KeyError):
            self._records.move_to_end(key)
        if len(self._records) > _MAX_RECORD_COUNT:
            self._records.popitem(last=False)
        return is_admitted

    def record_whole_read(self, key: Hashable) -> None:
        """A read of the whole file after a refusal has started over."""
        if (record := self._records.get(key)) and record.has_refused:
            self._records.pop(key, None)

    def discard_other_version(self, key: Hashable, version: Version) -> None:
        if (record := self._records.get(key)) and record.etag != version.etag:
            self._records.pop(key, None)

    def record_append(self, key: Hashable, base: Version) -> None:
        """A thread's own append keeps the bytes that it has read of `base`. Any other write outdates its index."""
        record = self._records.get(key)
        if record and (record.etag, record.thread_id) == (base.etag, threading.get_ident()):
            self._records.pop(key, None)
