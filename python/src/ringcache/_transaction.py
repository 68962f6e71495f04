"""The transaction of the fsspec file system. It stores its files at its end, commit markers last.

A file belongs to the transaction that is open on its instance when its `open` returns, whichever thread calls that:
pyarrow and dask write from thread pools. A transaction whose end has begun accepts no file. A signal handler is no part
of the transaction that it interrupts, and can have its own.
"""

import collections
import errno
import functools
import os
import threading
import warnings
from types import FrameType
from typing import Any

from fsspec.transaction import Transaction

from ._cleanup import check_exit_status
from ._errors import RingcacheError
from ._modes import is_update
from ._partial_outcome import format_paths, report_partial_outcome
from ._signals import find_signal_handler
from ._writer import AtomicWriter, CompressedWriter, TextWriter, get_atomic_writer

_File = AtomicWriter[Any] | CompressedWriter | TextWriter

# Guards `_open_transactions` of every file system, and `files` of those transactions. No request is made under it.
_lock = threading.RLock()


def _reset_lock() -> None:
    global _lock
    _lock = threading.RLock()


os.register_at_fork(after_in_child=_reset_lock)


def _new_open_file_error(path: str) -> ValueError:
    """An open file can be partial, and a wrapper can still hold bytes."""
    return ValueError(f"{path!r} is still open: close or discard every file before the transaction ends")


def _new_ended_error() -> RuntimeError:
    return RuntimeError("its transaction has ended without storing it")


class _Entry:
    def __init__(self, file: _File, mode: str) -> None:
        self.file, self.writer, self.is_exclusive = file, get_atomic_writer(file), "x" in mode


class MarkerLastTransaction(Transaction):  # type: ignore[misc]
    files: collections.deque[_Entry]
    _process_id: int | None = None  # None before the start
    _signal_handler: FrameType | None = None
    _is_in_block = False

    def _is_open(self) -> bool:
        return self in self.fs._open_transactions

    def __enter__(self) -> "MarkerLastTransaction":
        if self._is_in_block or not self._is_open():  # The result of `start_transaction` can begin a block.
            self.start()
        self._is_in_block = True
        return self

    def start(self) -> None:
        with _lock:
            transactions = self.fs._open_transactions
            transactions[:] = [other for other in transactions if other._process_id == os.getpid()]
            if self._is_open() or _find_transaction(self.fs) is not None:
                raise RuntimeError(
                    "a transaction is already open on this file system: end it first, or start this one on "
                    "fsspec.filesystem('ringcache', skip_instance_cache=True)"
                )
            self.files = collections.deque()
            self._process_id, self._signal_handler = os.getpid(), find_signal_handler()
            transactions.append(self)
            self.fs._intrans = True

    def _check_open(self, path: str, mode: str) -> None:
        """Raise unless the transaction can store `path` in the binary mode `mode`."""
        if self._process_id != os.getpid():  # The parent's commit does not store a fork's copy of the transaction.
            raise RuntimeError(
                f"cannot write {path!r} in a transaction of process {self._process_id}: "
                "fork before the transaction starts, or start another in this process"
            )
        if not mode.startswith("w") and any(
            entry.writer.path == path and not entry.writer._is_discarded for entry in list(self.files)
        ):
            if not is_update(mode):
                raise FileExistsError(errno.EEXIST, "the transaction has already written this file", path)
            message = f"mode {mode!r} would miss the transaction's earlier write: make all changes in one open file"
            raise RingcacheError(errno.EBUSY, message, path)

    def _list_finished_entries(self) -> tuple[list[_Entry], str | None]:
        """Return the closed entries and the path of another thread's open file. Raise if any other is unfinished."""
        entries, open_path = [], None
        for entry in self.files:
            writer = entry.writer
            with writer._lock:
                if writer._is_discarded:
                    continue
                writer._check_failure()
                if writer.closed:
                    entries.append(entry)
                elif writer._thread_id == threading.get_ident():
                    raise _new_open_file_error(writer.path)
                else:  # Under the same lock, so that its `close` cannot succeed from now on.
                    open_path = writer.path
                    writer._abort(_new_ended_error())
        return entries, open_path

    def _select_unpublished_entries(self, entries: list[_Entry]) -> list[_Entry]:
        """Return the entries that no commit marker publishes, whether it is in the transaction or in the store."""
        client = self.fs.client
        if not entries or any(client._get_marker_stages(entry.writer.path for entry in self.files)):
            return []

        @functools.cache
        def is_published(directory: str) -> bool:
            if not directory:
                return False
            paths = [child.path for child in client.list_entries(directory + "/", delimiter="/")]
            return any(client._get_marker_stages(paths)) or is_published(directory.rpartition("/")[0])

        return [entry for entry in entries if not is_published(entry.writer.path.rpartition("/")[0])]

    def _store_files(self) -> None:
        entries, open_path = self._list_finished_entries()
        if open_path is not None:
            # This thread gets an exception, but the others have seen their `close` succeed.
            entries = [entry for entry in entries if entry.writer._thread_id != threading.get_ident()]
            entries = self._select_unpublished_entries(entries)
        for entry in self._order_entries(entries):
            entry.writer._store_once()
        if open_path is not None:
            raise _new_open_file_error(open_path)

    def _order_entries(self, entries: list[_Entry]) -> list[_Entry]:
        """Return the entries to store, commit markers last, or raise if the transaction must store nothing."""
        # Storing an earlier write of a path would end the multipart upload of the last. Mode "x" is also a condition.
        last_entries = {entry.writer.path: entry for entry in entries}
        entries = [entry for entry in entries if entry.is_exclusive or entry is last_entries[entry.writer.path]]
        stages = self.fs.client._get_marker_stages(entry.writer.path for entry in entries)
        lock, lock_stage = None, 0
        for entry, stage in zip(entries, stages, strict=True):
            if lock is not None and stage < lock_stage:  # As a lock it must be stored first, and as a marker last.
                raise ValueError(
                    f"the commit marker {lock.writer.path!r} in mode 'x' precedes {entry.writer.path!r}, so no file of "
                    "the transaction is stored: open the marker last, or create a lock before the transaction"
                )
            if entry.is_exclusive:
                lock, lock_stage = entry, stage
        return [entries[index] for index in sorted(range(len(entries)), key=stages.__getitem__)]

    def _discard_unstored_files(self, *, is_committed: bool) -> None:
        """Another thread does not get the transaction's exception, so its open file fails instead."""
        closed_paths = []
        for entry in self.files:
            writer = entry.writer
            if not writer._is_unfinished():
                continue
            if is_committed or writer._thread_id == threading.get_ident():
                entry.file.discard()
                continue
            with writer._lock:
                if writer.closed and writer._is_unfinished():
                    closed_paths.append(writer.path)
                writer._abort(_new_ended_error())
        if closed_paths:
            message = f"a transaction has discarded {format_paths(closed_paths)}, which other threads had written"
            warnings.warn(message, RuntimeWarning, stacklevel=4)

    def complete(self, commit: bool = True) -> None:
        """End this transaction. Each use of `fs.transaction` gives a new object, which stands for the open one."""
        is_committed = False
        with _lock:
            transaction = self if self._process_id is not None else next(reversed(self.fs._open_transactions), None)
            if transaction is None and commit:
                raise RuntimeError("no transaction is open on this file system")
            if transaction is None or not transaction._is_open():
                return
            self.fs._open_transactions.remove(transaction)
            self.fs._intrans = bool(self.fs._open_transactions)
        try:
            if commit:
                with report_partial_outcome():
                    transaction._store_files()
                is_committed = True
        finally:
            transaction._discard_unstored_files(is_committed=is_committed)
            transaction.files.clear()
            transaction._signal_handler = None

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None, trace: object) -> None:
        path = next((entry.writer.path for entry in list(self.files) if entry.writer._is_unfinished()), None)
        self._is_in_block = False
        self.complete(commit=error_type is None)
        if path is not None:
            check_exit_status(error, path)


def _find_transaction(file_system: Any) -> MarkerLastTransaction | None:
    """Return the open transaction that the caller is part of."""
    transactions: list[MarkerLastTransaction] = list(file_system._open_transactions)
    if not transactions:
        return None
    handler = find_signal_handler()
    return transactions[-1] if handler is None or handler is transactions[-1]._signal_handler else None


def check_transaction(file_system: Any, path: str, mode: str) -> None:
    """Raise if `add_to_transaction` would, before the open makes a request."""
    if (transaction := _find_transaction(file_system)) is not None:
        transaction._check_open(path, mode)


def add_to_transaction(file_system: Any, file: _File, mode: str) -> None:
    """Leave it to the caller's transaction, if there is one, to store `file`."""
    with _lock:
        if (transaction := _find_transaction(file_system)) is not None:
            entry = _Entry(file, mode)
            transaction._check_open(entry.writer.path, mode)
            entry.writer._autocommit = False
            transaction.files.append(entry)
