"""File objects for writing one object. They store it only in a call that returns the result, never in cleanup."""

import contextlib
import io
import itertools
import os
import sys
import threading
import traceback
import types
import warnings
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Generic, NoReturn, Protocol, Self, TypeVar

from fsspec.core import OpenFile

from ._cleanup import check_exit_status, count_finalizers, find_block_error, find_ending_files, get_old_exceptions
from ._partial_outcome import record_stored_path
from ._sidecar import Session
from ._types import encode_flag

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

WRITE_CHUNK_SIZE = 1 << 20
# A write of at least this size goes from the caller's buffer to the socket. The sidecar uploads while it arrives.
_MIN_UNBUFFERED_SIZE = WRITE_CHUNK_SIZE
_MAX_MESSAGE_SIZE = 64 << 20
# From the second part on, the failure of an upload is reported by a later call anyway.
_MIN_PIPELINED_OFFSET = 8 << 20


class _Upload(Protocol):
    def close(self) -> None:
        """Abort the write."""


_U = TypeVar("_U", bound=_Upload)


class _CloseMethod:
    """A `close` that another thread calls gets the exception that the file's own thread was handling at its lookup.

    In `await asyncio.to_thread(file.close)`, the coroutine that has the exception is suspended during the call.
    """

    def __init__(self, close_file: Callable[..., None]) -> None:
        self._close_file = close_file

    def __get__(self, file: Any, _owner: object = None) -> Callable[..., None]:
        if file is None:
            return self._close_file
        writer, thread_id = get_atomic_writer(file), threading.get_ident()
        error = writer._get_new_exception() if thread_id == writer._thread_id else None
        if error is None:
            return types.MethodType(self._close_file, file)
        return lambda: self._close_file(file, None if threading.get_ident() == thread_id else error)


def get_atomic_writer(file: Any) -> "AtomicWriter[Any]":
    """Return the AtomicWriter under the layers of `file`. Any other file is returned as it is."""
    writer: AtomicWriter[Any] = getattr(file, "_writer", file)
    return writer


def _is_creating_text_wrapper(frame: types.FrameType | None) -> bool:
    """io.TextIOWrapper starts UTF-16 and UTF-32 with a byte order mark only if its file is seekable and at offset 0.

    So a streamed file claims to be seekable to that constructor alone. Other callers would go on to seek.
    """
    return frame is not None and (
        "TextIOWrapper" in frame.f_code.co_names
        or (frame.f_code.co_name == "__init__" and isinstance(frame.f_locals.get("self"), io.TextIOWrapper))
    )


class AtomicWriter(io.BufferedIOBase, Generic[_U]):
    """Decides which call stores a file. A subclass has its bytes."""

    mode = "wb"
    _session: _U | None = None  # None once the file is stored, has failed or is discarded
    _thread_id = _offset = 0
    # A bare `close` can be cleanup that nothing here recognizes, so the replaced version goes to the trash.
    _retains_replaced = False
    _check_first_write: Callable[[str, memoryview], None] | None = None

    def __init__(self, session: _U, path: str, *, autocommit: bool) -> None:
        self.path = path
        self._autocommit = autocommit
        self._lock = threading.RLock()
        self._is_in_call = self._is_stored = self._is_discarded = self._is_wrapper_finalizing = False
        self._failure: str | None = None
        self._process_id = os.getpid()
        self._exceptions_at_open, self._finalizer_count_at_open = get_old_exceptions(), count_finalizers()
        self._session, self._thread_id = session, threading.get_ident()

    def _write_bytes(self, session: _U, view: memoryview) -> None:
        raise NotImplementedError

    def _store_object(self, session: _U) -> None:
        """Store the bytes, and free `session`."""
        raise NotImplementedError

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"cannot pickle the open file {self.path!r}: pass its path, or the result of fsspec.open")

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return _is_creating_text_wrapper(sys._getframe().f_back)

    def tell(self) -> int:
        return self._offset

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"I/O operation on closed file {self.path!r}")

    def write(self, data: "ReadableBuffer") -> int:
        view = memoryview(data)
        view = view.cast("B") if view.nbytes else memoryview(b"")
        with self._lock:
            self._check_open()
            self._run_call(lambda session: self._write_and_advance(session, view))
        return len(view)

    def _write_and_advance(self, session: _U, view: memoryview) -> None:
        if self._check_first_write is not None and self._offset == 0:
            self._check_first_write(self.path, view)
        self._write_bytes(session, view)
        self._offset += len(view)

    def _close_file(self) -> None:
        io.BufferedIOBase.close(self)

    def __enter__(self) -> Self:
        self._check_first_write = None  # The block closes the file, also in a function that DuckDB calls.
        return super().__enter__()

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object) -> None:
        if error_type is None:
            self._close_normally()
        else:
            self._discard_after(error, self.discard)

    def _is_unfinished(self) -> bool:
        """A fork that exits inside its parent's block loses nothing."""
        return self._session is not None and self._process_id == os.getpid()

    def _discard_after(self, error: BaseException | None, discard: Callable[[], None]) -> None:
        is_unfinished = self._is_unfinished()
        discard()
        if is_unfinished:
            check_exit_status(error, self.path)

    def __del__(self) -> None:
        if self._session is not None:
            self._session.close()
            if self._process_id == os.getpid():
                self._warn_discarded("it was never closed" if self._autocommit else "it was never committed")

    def _dealloc_warn(self, _wrapper: object) -> None:
        """CPython's text and buffered wrappers call this when their finalizer is about to call `close`."""
        self._is_wrapper_finalizing = True

    def _warn_discarded(self, reason: str) -> None:
        warnings.warn(f"the write of {self.path!r} was discarded, because {reason}", RuntimeWarning, stacklevel=3)

    def flush(self) -> None:
        """fsspec's ZipFileSystem leaves the file that it has opened to its finalizer, so its `close` ends here."""
        super().flush()
        caller = sys._getframe().f_back
        if caller is None or caller.f_code.co_qualname != "ZipFile._write_end_record":
            return
        for frame, _ in itertools.islice(traceback.walk_stack(caller), 3):
            if frame.f_code.co_qualname == "ZipFileSystem.close":
                if isinstance(frame.f_locals["self"].of, OpenFile):
                    self.close()
                return

    def _check_reentrancy(self) -> None:
        if self._is_in_call:  # Other threads wait for the lock, so this is a signal handler or a finalizer.
            raise RuntimeError(f"reentrant call inside another call on file {self.path!r}")

    def _check_no_write_is_suspended(self) -> None:
        """A signal handler can also run before `write` has set `_is_in_call`, and so miss that call's bytes."""
        self._check_reentrancy()
        write_codes = (AtomicWriter.write.__code__, CompressedWriter.write.__code__)
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if frame.f_code in write_codes and get_atomic_writer(frame.f_locals["self"]) is self:
                raise RuntimeError(f"reentrant call inside a write of file {self.path!r}")

    def _check_failure(self) -> None:
        if self._failure is not None:
            raise ValueError(f"the write of {self.path!r} has failed earlier, with {self._failure}")

    def _get_session(self) -> _U:
        self._check_reentrancy()
        self._check_failure()
        if self._session is None:
            raise ValueError(f"the write of {self.path!r} was discarded")
        return self._session

    def _run_call(self, call: Callable[[_U], None]) -> None:
        """Run `call` under the lock. Any exception ends the write, so a file with missing bytes is never stored."""
        session = self._get_session()
        try:
            self._is_in_call = True
            call(session)
        except BaseException as error:
            self._abort(error)
            raise
        finally:
            self._is_in_call = False

    def _abort(self, cause: BaseException | None) -> None:
        session, self._session = self._session, None
        if session is not None:
            self._failure = None if cause is None else repr(cause)
            session.close()

    def _is_closed_by_finalizer(self) -> bool:
        """If so, the file stays open for its owner, if it has one."""
        is_finalizing, self._is_wrapper_finalizing = self._is_wrapper_finalizing, False
        # At the interpreter's exit, destructors of extension modules close their files too.
        return is_finalizing or sys.is_finalizing() or count_finalizers() > self._finalizer_count_at_open

    def _get_new_exception(self) -> BaseException | None:
        """Return the handled exception if it was raised since the open. Raising an old one extends its traceback."""
        error = sys.exception()
        for thread_id, old_error, old_traceback in self._exceptions_at_open:
            if thread_id == threading.get_ident() and old_error is error and old_traceback is old_error.__traceback__:
                return None
        return error

    def _close_unless_cleanup(self, caller_error: BaseException | None = None) -> None:
        """Store the object, unless the call is part of cleanup: wrappers close their file after an exception too."""
        with self._lock:
            self._check_reentrancy()
            if self._is_closed_by_finalizer():
                return
            block_error = find_block_error()
            errors = (block_error, self._get_new_exception(), caller_error)
            error = next((error for error in errors if error is not None), None)
            is_open = self._session is not None and not self.closed
            if error is not None and (self._failure or is_open):
                self._is_discarded = True
                if self._session:
                    self._abort(error)
                    self._warn_discarded(f"it was closed during {error!r}; commit() stores a file even then")
                self._close_file()
                check_exit_status(error, self.path)
                if block_error is not None:  # The block raises it, once fsspec has closed its other files too.
                    return
                raise error  # It is on its way out of a `with` block already. A handler must not see a success.
            if is_open and not any(get_atomic_writer(file) is self for file in find_ending_files()):
                self._retains_replaced = True
            self._close_normally()

    close = _CloseMethod(_close_unless_cleanup)

    def _close_normally(self) -> None:
        with self._lock:
            if self._autocommit and self._session is not None:
                self._store_once()
            self._close_file()
            self._check_failure()

    def commit(self) -> None:
        """Close the file and store the object. When this returns, every client sees it."""
        with self._lock:
            self._check_no_write_is_suspended()
            self._retains_replaced = False
            self._store_once()

    def _store_once(self) -> None:
        with self._lock:
            self._check_no_write_is_suspended()
            self._close_file()
            if not self._is_stored:
                self._run_call(self._store_and_finish)

    def _store_and_finish(self, session: _U) -> None:
        self._store_object(session)
        self._session, self._is_stored = None, True

    def discard(self) -> None:
        """Close the file and leave the object unchanged."""
        with self._lock:
            self._check_reentrancy()
            self._is_discarded = True
            self._abort(None)
            self._close_file()


class FileWriter(AtomicWriter[Session]):
    """A sequentially written file, which replaces the object atomically when it is closed.

    It is discarded if a `with` block ends in an exception, if `close` is called while an exception raised since
    the open is being handled, or if it is never closed. Without `autocommit`, only `commit` stores it.
    After a failed call, every `write`, `close` and `commit` raises.
    """

    def __init__(self, start_session: Callable[[], Session], path: str, *, autocommit: bool) -> None:
        self._buffer, self._unread_response_count = bytearray(), 0
        self._start_session, self._is_suspended = start_session, False
        super().__init__(start_session(), path, autocommit=autocommit)

    def _close_normally(self) -> None:
        """While a file waits for its commit, it needs no descriptor if all of its bytes are in the buffer."""
        with self._lock:
            super()._close_normally()
            if self._session is not None and self._is_unfinished() and self._offset == len(self._buffer):
                self._is_suspended = True
                self._session.close()

    def _write_bytes(self, session: Session, view: memoryview) -> None:
        if len(view) < _MIN_UNBUFFERED_SIZE:
            self._buffer += view
            if len(self._buffer) >= WRITE_CHUNK_SIZE:
                self._send_buffer(session)
            return
        if self._buffer:
            self._send_buffer(session)
        for offset in range(0, len(view), _MAX_MESSAGE_SIZE):
            self._send_chunk(session, view[offset : offset + _MAX_MESSAGE_SIZE])

    def _send_chunk(self, session: Session, chunk: bytearray | memoryview) -> None:
        """In a large file, one response stays unread, so that the sidecar does not wait for the next chunk."""
        session.send_request([b"write", chunk])
        self._unread_response_count += 1
        self._receive_responses(session, kept_count=int(self._offset >= _MIN_PIPELINED_OFFSET))

    def _receive_responses(self, session: Session, *, kept_count: int) -> None:
        while self._unread_response_count > kept_count:
            session.receive_fields(self.path)
            self._unread_response_count -= 1

    def _send_buffer(self, session: Session) -> None:
        self._send_chunk(session, self._buffer)
        self._buffer.clear()

    def _store_object(self, session: Session) -> None:
        if self._is_suspended and self._is_unfinished():
            session = self._session = self._start_session()
        self._send_buffer(session)
        self._receive_responses(session, kept_count=0)
        session.call([b"commit", encode_flag(self._retains_replaced)], self.path)
        record_stored_path(self.path)
        self._session, self._is_stored = None, True  # An interrupt must not close a session that is in the pool.
        session.release()


class _WriterLayer:
    """A wrapper that buffers bytes above an AtomicWriter, and ends the write as that does."""

    _writer: AtomicWriter[Any]

    def _drain_buffers(self) -> None:
        raise NotImplementedError

    def _finish_write(self, finish: Callable[[], None]) -> None:
        with self._writer._lock:
            if self._writer._session is not None and not self._writer.closed:
                self._writer._check_no_write_is_suspended()
                try:
                    self._drain_buffers()
                except BaseException as error:
                    self._writer._abort(error)
                    raise
            finish()

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object) -> None:
        if error_type is None:
            self._finish_write(self._writer._close_normally)
        else:
            self._writer._discard_after(error, self.discard)

    def __del__(self) -> None:
        """Replace the finalizer of IOBase, which calls `close`."""

    def _dealloc_warn(self, wrapper: object) -> None:
        self._writer._dealloc_warn(wrapper)

    def _close_unless_cleanup(self, caller_error: BaseException | None = None) -> None:
        if not self._writer._is_closed_by_finalizer():
            self._finish_write(lambda: self._writer._close_unless_cleanup(caller_error))

    close = _CloseMethod(_close_unless_cleanup)

    def commit(self) -> None:
        self._finish_write(self._writer.commit)

    def discard(self) -> None:
        self._writer.discard()
        with contextlib.suppress(ValueError):  # Otherwise a compressor's finalizer writes to the closed file.
            self._drain_buffers()


class CompressedWriter(_WriterLayer, io.BufferedIOBase):
    """A compressor with its AtomicWriter, which compressors themselves do not close."""

    mode = "wb"

    def __init__(self, writer: AtomicWriter[Any], compressor: Any, *, is_new: bool) -> None:
        self._writer, self._compressor, self._is_new, self._offset = writer, compressor, is_new, 0
        compressor.write(b"")  # Otherwise zstd writes no frame for an empty file, and cannot read the result.

    @property
    def closed(self) -> bool:
        return self._writer.closed

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return self._is_new and _is_creating_text_wrapper(sys._getframe().f_back)

    def tell(self) -> int:
        return self._offset

    def write(self, data: "ReadableBuffer") -> int:
        size = memoryview(data).nbytes
        self._writer._check_reentrancy()
        try:
            self._compressor.write(data)
        except BaseException as error:
            self._writer._abort(error)
            raise
        self._offset += size
        return size

    def _drain_buffers(self) -> None:
        self._compressor.close()


class TextWriter(_WriterLayer, io.TextIOWrapper):
    """Text mode. The base class closes its buffer even after it has failed to flush."""

    def __init__(self, buffer: AtomicWriter[Any] | CompressedWriter, **options: Any) -> None:
        self._writer = get_atomic_writer(buffer)
        super().__init__(buffer, **options)  # type: ignore[arg-type]

    def _drain_buffers(self) -> None:
        if not self.closed:
            self.flush()
        if isinstance(self.buffer, CompressedWriter):
            self.buffer._drain_buffers()
