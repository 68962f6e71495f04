"""The file object for the modes that append, seek or read while they write."""

import contextlib
import errno
import io
import os
import shutil
import tempfile
from typing import TYPE_CHECKING

from ._errors import VersionChangedError, report_local_failure
from ._modes import is_update
from ._types import Version
from ._writer import WRITE_CHUNK_SIZE, AtomicWriter

if TYPE_CHECKING:
    from ._client import Client


class _Spool:
    """An unnamed temporary file. It has no buffer, and is accessed by offset, so a fork's exit cannot change it."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile(buffering=0, prefix="ringcache-")  # noqa: SIM115
        self._process_id = os.getpid()
        self.size, self._is_synced = 0, True

    def close(self) -> None:
        self._file.close()

    def _get_descriptor(self) -> int:
        if self._process_id != os.getpid():
            raise ValueError("the file was opened before a fork, and belongs to the parent process")
        return self._file.fileno()

    def sync(self) -> None:
        """Call this before a read. Pages whose write-back has failed can read as zeros, and only a sync reports it."""
        if not self._is_synced:
            os.fdatasync(self._get_descriptor())
            self._is_synced = True

    def read_at(self, offset: int, length: int) -> bytes:
        chunks, end = [], min(offset + length, self.size)
        while offset < end and (chunk := os.pread(self._get_descriptor(), end - offset, offset)):
            chunks.append(chunk)
            offset += len(chunk)
        return b"".join(chunks)

    def write_at(self, offset: int, view: memoryview) -> None:
        while view:
            self._is_synced = False
            byte_count = os.pwrite(self._get_descriptor(), view, offset)
            offset, view = offset + byte_count, view[byte_count:]
            self.size = max(self.size, offset)

    def truncate(self, size: int) -> None:
        os.ftruncate(self._get_descriptor(), size)
        self.size = size

    def copy_from(self, source: io.BufferedIOBase) -> None:
        while chunk := source.read(WRITE_CHUNK_SIZE):
            self.write_at(self.size, memoryview(chunk))

    def copy_to(self, destination: io.BufferedIOBase) -> None:
        self.sync()
        with open(self._get_descriptor(), "rb", closefd=False) as source:
            shutil.copyfileobj(source, destination, WRITE_CHUNK_SIZE)


class SpooledWriter(AtomicWriter[_Spool]):
    """A seekable file in a private temporary file. It is stored or discarded as a FileWriter is.

    Modes `a` and `r+` start from the store's version, replace only that one, and keep its metadata.
    """

    _is_after_seek = False

    def __init__(self, client: "Client", path: str, mode: str, *, autocommit: bool) -> None:
        with report_local_failure(path):
            self.mode, self._client, spool = mode, client, _Spool()
        try:
            self._base = self._download_object(spool, path) if is_update(mode) else None
        except BaseException:
            spool.close()
            raise
        self._offset, self._is_changed = spool.size if "a" in mode else 0, self._base is None
        super().__init__(spool, path, autocommit=autocommit)

    def _download_object(self, spool: _Spool, path: str) -> Version | None:
        self._client.sync(path)
        try:
            source = self._client.open(path)
        except FileNotFoundError:
            if "a" not in self.mode:
                raise
            return None
        with source:
            spool.copy_from(source)
        return source.version

    def _get_spool(self) -> _Spool:
        self._check_open()
        return self._get_session()

    def readable(self) -> bool:
        return "+" in self.mode

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        with self._lock:
            base_offset = {io.SEEK_SET: 0, io.SEEK_CUR: self._offset, io.SEEK_END: self._get_spool().size}.get(whence)
            if base_offset is None or base_offset + offset < 0:
                raise OSError(errno.EINVAL, f"offset {offset} with whence {whence} is not a position", self.path)
            self._offset, self._is_after_seek = base_offset + offset, True
            return self._offset

    def _read_at_offset(self, size: int | None) -> bytes:
        if not self.readable():
            raise io.UnsupportedOperation(f"file {self.path!r} is not readable in mode {self.mode!r}")
        spool = self._get_spool()
        self._run_call(_Spool.sync)  # The kernel reports an error only once, so it must end the write.
        return spool.read_at(self._offset, spool.size if size is None or size < 0 else size)

    def read(self, size: int | None = -1) -> bytes:
        with self._lock:
            data = self._read_at_offset(size)
            self._offset, self._is_after_seek = self._offset + len(data), False
            return data

    read1 = read

    def peek(self, size: int = 0) -> bytes:
        """Without this method, `readline` reads one byte at a time."""
        with self._lock:
            return self._read_at_offset(io.DEFAULT_BUFFER_SIZE)

    def truncate(self, size: int | None = None) -> int:
        with self._lock:
            self._check_open()
            new_size, self._is_changed = self._offset if size is None else size, True
            self._run_call(lambda spool: spool.truncate(new_size))
            self._is_after_seek = False
            return new_size

    def _write_bytes(self, session: _Spool, view: memoryview) -> None:
        if "a" in self.mode:
            # A local file would append these bytes, which damages formats that rewrite a header, such as zip.
            if self._is_after_seek and self._offset != session.size:
                message = f"mode {self.mode!r} cannot write at offset {self._offset}: open the file in mode 'r+b'"
                raise OSError(errno.EINVAL, message, self.path)
            self._offset, self._is_after_seek = session.size, False
        self._is_changed |= bool(view)
        session.write_at(self._offset, view)

    def _store_object(self, session: _Spool) -> None:
        with contextlib.closing(session):
            if self._is_changed:
                self._upload_spool(session)

    def _upload_spool(self, spool: _Spool) -> None:
        is_exclusive = "w" not in self.mode and self._base is None
        try:
            with self._client._start_write(self.path, {}, exclusive=is_exclusive, base=self._base) as upload:
                upload._retains_replaced = self._retains_replaced
                spool.copy_to(upload)
        except (FileExistsError, FileNotFoundError) as error:
            is_conflict = self._base is not None or isinstance(error, FileExistsError)
            if not (is_update(self.mode) and is_conflict):
                raise
            message = "the object was written or removed since this file was opened: open it again"
            raise VersionChangedError(errno.ESTALE, message, self.path) from error
