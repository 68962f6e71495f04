"""Makes the files of `simplecache::` and `filecache::` end their writes as this package's own files do.

fsspec's classes upload after an exception too, and have no hook, so subclasses replace them above this file system.
"""

import contextlib
import os
from typing import Any

from fsspec.implementations.cached import LocalTempFile, WriteCachedTransaction

from ._compression import adapt_codecs
from ._writer import AtomicWriter, ExitCheckingTransaction


class _LocalCopy:
    """The file in the local cache, which fsspec takes for the object's content as long as it exists."""

    def __init__(self, name: str, mode: str) -> None:
        if "w" in mode:  # A new inode keeps an earlier writer or reader of the path apart from this one.
            with contextlib.suppress(FileNotFoundError):
                os.remove(name)
        self.name, self.file = name, open(name, mode)  # noqa: SIM115
        self._status = os.fstat(self.file.fileno())

    def close(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            if os.path.samestat(self._status, os.stat(self.name)):
                os.remove(self.name)
        with contextlib.suppress(OSError):  # A failed flush does not matter any more.
            self.file.close()


class _LocalCopyWriter(AtomicWriter[_LocalCopy], LocalTempFile):  # type: ignore[misc]
    """It has the attributes of a LocalTempFile, which forwards the other calls to `fh`."""

    fh: Any = None
    _is_pickled = False

    def __init__(
        self, fs: Any, path: str, fn: str, mode: str = "wb", autocommit: bool = True, seek: int = 0, **options: Any
    ) -> None:
        adapt_codecs()
        if "a" in mode and not os.path.exists(fn):  # `open_files` and earlier versions of fsspec download nothing.
            with contextlib.suppress(FileNotFoundError):
                getattr(fs, "fs", fs).get_file(path, fn)
        local_copy = _LocalCopy(fn, mode)
        self.fs, self.fh, self.mode, self.size, self.kwargs = fs, local_copy.file, mode, None, options
        self.autocommit, self._is_closed = autocommit, False
        if seek:
            self.fh.seek(seek)
        super().__init__(local_copy, path, autocommit=autocommit)

    def __reduce__(self) -> Any:
        self._is_pickled = True
        return super().__reduce__()

    def __del__(self) -> None:
        # A pickle continues the write, and the parent of a fork does. Both use the same local file.
        if self._session is not None and not self._is_pickled and self._process_id == os.getpid():
            super().__del__()

    @property
    def closed(self) -> bool:
        return self._is_closed

    @property
    def fn(self) -> str:
        """`open_files` takes this name and uploads the file before it closes it."""
        if not self.fh.closed:
            self.fh.flush()
        return str(self.fh.name)

    def write(self, data: Any) -> Any:
        """Unlike a forwarded method, this keeps the file alive during the call."""
        return self.fh.write(data)

    def _is_closed_by_finalizer(self) -> bool:
        """In a transaction, a `close` stores nothing by itself."""
        return super()._is_closed_by_finalizer() and self._autocommit

    def _flush_file(self) -> None:
        self.fh.flush()

    def _close_file(self) -> None:
        self._is_closed = True
        try:
            self.fh.close()
        except BaseException as error:
            self._abort(error)
            raise

    def _store_object(self, session: _LocalCopy) -> None:
        LocalTempFile.commit(self)
        self._mark_stored()

    def _mark_stored(self) -> None:
        self._session, self._is_stored = None, True

    def _abort(self, cause: BaseException | None) -> None:
        super()._abort(cause)
        if self._is_discarded and isinstance(self.fs._transaction, _LocalCopyTransaction):
            with contextlib.suppress(ValueError):
                self.fs._transaction.files.remove(self)


class _LocalCopyTransaction(ExitCheckingTransaction, WriteCachedTransaction):  # type: ignore[misc]
    def complete(self, commit: bool = True) -> None:
        """The base class uploads open files too. After a failure it stays in the transaction, and keeps its files."""
        file_system, files = self.fs, list(self.files)
        try:
            for file in files if commit else ():
                file._check_failure()
                if not file.closed:  # A wrapper can still hold bytes.
                    raise ValueError(f"{file.path!r} is still open, so no file of the transaction is stored")
            super().complete(commit)
            for file in files if commit else ():
                file._mark_stored()
        finally:
            file_system._intrans, file_system._transaction = False, None
            for file in files:
                file.discard()


def adapt_local_caches(file_system_type: type) -> None:
    """The instances for other file systems stay as they are."""
    replacements = {LocalTempFile: _LocalCopyWriter, WriteCachedTransaction: _LocalCopyTransaction}

    def create_instance(cls: type, fs: Any = None, *_: Any, **_options: Any) -> Any:
        is_adapted = isinstance(getattr(fs, "fs", fs), file_system_type)
        return object.__new__(replacements.get(cls, cls) if is_adapted else cls)

    for base_class in replacements:
        base_class.__new__ = staticmethod(create_instance)
