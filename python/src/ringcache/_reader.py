"""The file object for reading one version."""

import collections
import errno
import io
import os
import threading
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from ._huge_pages import advise_huge_pages
from ._sidecar import Session, Sidecar
from ._types import Range, Version, encode_path, encode_version

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

_READ_BUFFER_SIZE = 64 << 10
_LONG_READ_SIZE = 8 << 20
# A BufferedReader drops its buffer at most seeks, and the reader of an archive seeks between its index and its members.
# So a file keeps its last short responses (journal/python-small-requests.md).
_KEPT_RESPONSE_COUNT, _MAX_KEPT_RESPONSE_SIZE = 4, 2 * _READ_BUFFER_SIZE


class _RawReader(io.RawIOBase):
    def __init__(self, sidecar: Sidecar, path: str, version: Version, offset: int) -> None:
        self._sidecar, self._path, self._size, self._offset = sidecar, path, version.size, offset
        self._request_prefix = (b"read_version", encode_path(path), encode_version(version))
        self._session: Session | None = None  # has the bytes from _offset to _response_end
        self._response_end = 0
        self._first_read_end: int | None = None  # of the first read since the last seek, or the last long one
        self._kept_responses: collections.deque[tuple[int, bytes]] = collections.deque(maxlen=_KEPT_RESPONSE_COUNT)
        self.expected_end = 0  # of the caller's read, which a BufferedReader divides and rounds up
        self.fills_new_memory = False

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        base_offset = {io.SEEK_SET: 0, io.SEEK_CUR: self._offset, io.SEEK_END: self._size}.get(whence)
        if base_offset is None or base_offset + offset < 0:
            raise OSError(errno.EINVAL, f"offset {offset} with whence {whence} is not a position", self._path)
        if base_offset + offset != self._offset:
            self._start_sequence(base_offset + offset)
        return self._offset

    def close(self) -> None:
        self._start_sequence(0)
        super().close()

    def _start_sequence(self, offset: int) -> None:
        if self._session:
            self._session.close()
        self._session, self._offset, self._first_read_end = None, offset, None

    def readinto(self, buffer: "WriteableBuffer") -> int:
        start = self._offset
        remaining = memoryview(buffer).cast("B")[: max(self._size - start, 0)]
        if self.fills_new_memory:
            advise_huge_pages(remaining)
        while remaining:
            remaining = remaining[self._read_kept_bytes(remaining) or self._read_from_response(remaining) :]
            if self._session is None and self._offset >= self.expected_end:
                break
        return self._offset - start

    def _read_kept_bytes(self, buffer: memoryview) -> int:
        for start, data in self._kept_responses if self._session is None else ():
            if start <= self._offset < start + len(data):
                kept = memoryview(data)[self._offset - start :][: len(buffer)]
                buffer[: len(kept)] = kept
                self._offset += len(kept)
                return len(kept)
        return 0

    def _read_from_response(self, buffer: memoryview) -> int:
        starts_response = False
        if self._session is None or self._session.is_closed:
            self._session, starts_response = self._request_bytes(len(buffer)), True
        size = min(len(buffer), self._response_end - self._offset)
        self._session.receive_chunks(buffer[:size], self._path)
        self._offset += size
        if self._offset == self._response_end:
            session, self._session = self._session, None
            with session:
                session.receive_fields(self._path)
            if starts_response and size <= _MAX_KEPT_RESPONSE_SIZE:
                self._kept_responses.append((self._offset - size, bytes(buffer[:size])))
        return size

    def _request_bytes(self, length: int) -> Session:
        """Request `length` bytes or, in a long sequence of short reads, more, which arrive meanwhile."""
        length = max(length, self.expected_end - self._offset)
        if self._first_read_end is None or length >= _LONG_READ_SIZE:
            self._first_read_end = self._offset + length
        length = min(max(length, (self._offset - self._first_read_end) // 4), self._size - self._offset)
        self._response_end = self._offset + length
        session = self._sidecar.acquire_session()
        session.send_request([*self._request_prefix, b"%d" % self._offset, b"%d" % length])
        return session

    def readall(self) -> bytes:
        # BufferedReader.read passes its result's own memory to readinto, which Python code cannot do with a bytes.
        reader = io.BufferedReader(self, 1)
        try:
            return reader.read(max(self._size - self._offset, 0))
        finally:
            reader.detach()


class FileReader(io.BufferedIOBase):
    """A seekable file. Every read returns bytes of `version`, or raises VersionChangedError.

    A read that raises leaves the position unchanged. A text or decompressing wrapper drops what it has buffered then,
    so after a failure under one, reads raise until the next `seek`.
    """

    mode = "rb"

    def __init__(self, sidecar: Sidecar, path: str, version: Version) -> None:
        self.path, self.version, self.size = path, version, version.size
        self._sidecar, self._offset = sidecar, 0
        self._lock = threading.RLock()
        # This is at _offset. A call takes it, and puts it back only after a success: a BufferedReader that raises has
        # consumed bytes, and one that another thread uses during a fork stays locked.
        self._buffered: io.BufferedReader[_RawReader] | None = None
        self._is_wrapped = self._needs_seek = self._has_sought_end = False
        self._check_first_read: Callable[[Range, bool], None] | None = None
        _readers.add(self)

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"I/O operation on closed file {self.path!r}")

    def _take_buffered(self) -> "io.BufferedReader[_RawReader]":
        buffered, self._buffered = self._buffered, None
        if buffered is None:
            buffered = io.BufferedReader(
                _RawReader(self._sidecar, self.path, self.version, self._offset), _READ_BUFFER_SIZE
            )
        return buffered

    def _run_read(self, method_name: str, argument: Any, length: int | None, count_bytes: Callable[[Any], int]) -> Any:
        with self._lock:
            self._check_open()
            if self._needs_seek:
                raise OSError(errno.EIO, "an earlier read has failed: seek, or open the file again", self.path)
            start, self._needs_seek = self._offset, self._is_wrapped
            if self._check_first_read is not None and length != 0:
                read = Range(self.path, start, None if length is None or length < 0 else length)
                self._check_first_read(read, self._has_sought_end)
                self._check_first_read = None
            buffered = self._take_buffered()
            buffered.raw.expected_end = self.size if length is None or length < 0 else start + length
            buffered.raw.fills_new_memory = method_name == "read"
            result = getattr(buffered, method_name)(argument)
            self._offset, self._buffered, self._needs_seek = start + count_bytes(result), buffered, False
            return result

    def read(self, size: int | None = -1) -> bytes:
        data: bytes = self._run_read("read", size, size, len)
        return data

    def read1(self, size: int = -1) -> bytes:
        self._is_wrapped = True  # TextIOWrapper reads with this method.
        data: bytes = self._run_read("read1", size, size if size >= 0 else 1, len)
        return data

    def readinto(self, buffer: "WriteableBuffer") -> int:
        count: int = self._run_read("readinto", buffer, memoryview(buffer).nbytes, int)
        return count

    def readline(self, size: int | None = -1) -> bytes:
        line: bytes = self._run_read("readline", size, 1, len)
        return line

    def readlines(self, hint: int = -1) -> list[bytes]:
        lines: list[bytes] = self._run_read("readlines", hint, None, lambda lines: sum(map(len, lines)))
        return lines

    def peek(self, size: int = 0) -> bytes:
        data: bytes = self._run_read("peek", size, 1, lambda _: 0)
        return data

    def tell(self) -> int:
        self._check_open()
        return self._offset

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        with self._lock:
            self._check_open()
            buffered = self._take_buffered()
            self._offset, self._buffered, self._needs_seek = buffered.seek(offset, whence), buffered, False
            self._has_sought_end |= whence == io.SEEK_END
            return self._offset

    def close(self) -> None:
        with self._lock:
            if not self.closed:
                buffered, self._buffered = self._buffered, None
                super().close()
                if buffered is not None:
                    buffered.close()


def _reset_locks_after_fork() -> None:
    for reader in _readers:
        reader._lock = threading.RLock()


_readers: weakref.WeakSet[FileReader] = weakref.WeakSet()
os.register_at_fork(after_in_child=_reset_locks_after_fork)
