"""The transaction of the fsspec file system. It stores its files at its end, commit markers last."""

import collections
import errno
import os
from typing import Any

from fsspec.transaction import Transaction

from ._cleanup import check_exit_status
from ._errors import RingcacheError
from ._modes import is_update
from ._writer import AtomicWriter, CompressedWriter, TextWriter, get_atomic_writer


class _Entry:
    """A file of a transaction, with the methods that fsspec's class calls."""

    def __init__(self, file: AtomicWriter[Any] | CompressedWriter | TextWriter, mode: str) -> None:
        self.writer, self.is_exclusive = get_atomic_writer(file), "x" in mode
        self.discard, self.commit = file.discard, self.writer._store_once


class MarkerLastTransaction(Transaction):  # type: ignore[misc]
    files: collections.deque[_Entry]

    def __init__(self, file_system: Any, **options: Any) -> None:
        super().__init__(file_system, **options)
        self._process_id = os.getpid()

    def start(self) -> None:
        super().start()
        self._process_id = os.getpid()

    def _list_kept_entries(self) -> list[_Entry]:
        return [entry for entry in list(self.files) if not entry.writer._is_discarded]

    def check_open(self, path: str, mode: str) -> None:
        """Raise unless the transaction can store `path` in the binary mode `mode`."""
        if self._process_id != os.getpid():  # The parent's commit does not store a fork's copy of the transaction.
            raise RuntimeError(
                f"cannot write {path!r} in a transaction of process {self._process_id}: "
                "fork before the transaction starts, or start another in this process"
            )
        if is_update(mode) and any(entry.writer.path == path for entry in self._list_kept_entries()):
            message = f"mode {mode!r} would miss the transaction's earlier write: make all changes in one open file"
            raise RingcacheError(errno.EBUSY, message, path)

    def add_file(self, file: AtomicWriter[Any] | CompressedWriter | TextWriter, mode: str) -> None:
        self.files.append(_Entry(file, mode))

    def _order_entries(self) -> list[_Entry]:
        """Return the entries to store, commit markers last, or raise if the transaction must store nothing."""
        entries = self._list_kept_entries()
        for entry in entries:
            entry.writer._check_failure()
            if not entry.writer.closed:  # It can be partial, and a wrapper can still hold bytes.
                raise ValueError(
                    f"{entry.writer.path!r} is still open, so no file of the transaction is stored: "
                    "close or discard every file before the transaction ends"
                )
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

    def complete(self, commit: bool = True) -> None:
        """Some versions of fsspec stay in a transaction whose commit has failed, and so never store later writes."""
        file_system, entries = self.fs, list(self.files)
        try:
            self.files = collections.deque(self._order_entries() if commit else ())
            super().complete(commit)
        finally:
            file_system._intrans, file_system._transaction = False, None
            self.files.clear()
            for entry in entries:
                if entry.writer._is_unfinished():
                    entry.discard()

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None, trace: object) -> None:
        unfinished_path = next((entry.writer.path for entry in self.files if entry.writer._is_unfinished()), None)
        super().__exit__(error_type, error, trace)
        if unfinished_path is not None:
            check_exit_status(error, unfinished_path)
