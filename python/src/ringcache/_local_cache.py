"""Makes the files of `simplecache::` and `filecache::` end their writes as this package's own files do.

fsspec's classes write into the cached copy, upload after an exception too, and have no hook. So above this file system,
subclasses replace them. Each writes to a private file, which replaces the cached copy only once it is complete.
"""

import contextlib
import errno
import os
import shutil
import sys
import tempfile
import traceback
from collections.abc import Iterator
from typing import Any, Self

from fsspec.implementations import cached
from fsspec.transaction import Transaction

from ._compression import adapt_codecs
from ._writer import AtomicWriter, ExitCheckingTransaction


def is_filling_local_cache() -> bool:
    """Return whether a local cache has made this call for its own copy. Its lambda only forwards a program's call."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return any(frame.f_globals is vars(cached) and frame.f_code.co_name != "<lambda>" for frame in frames)


class _PrivateFile:
    """The bytes of one write. fsspec takes the file `cached_name` for the object's content as long as it exists."""

    def __init__(self, cached_name: str) -> None:
        self.cached_name, self.is_cached = cached_name, False
        self._directory = tempfile.mkdtemp(prefix=".ringcache-", dir=os.path.dirname(cached_name))
        self.name = os.path.join(self._directory, os.path.basename(cached_name))
        self.file: Any = None
        self._process_id = os.getpid()

    def copy_to_cache(self) -> None:
        self.is_cached = True
        os.replace(shutil.copyfile(self.name, os.path.join(self._directory, ".copy")), self.cached_name)

    def move_to_cache(self) -> None:
        with contextlib.suppress(OSError):  # The object is stored, so `close` only has to remove its old copy.
            self.is_cached = True
            os.replace(self.name, self.cached_name)
            self.is_cached = False
        self.close()

    def close(self) -> None:
        if self._process_id != os.getpid():  # The files belong to the parent of this fork.
            return
        if self.is_cached:
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.cached_name)
        if self.file is not None:
            with contextlib.suppress(OSError):  # A failed flush does not matter any more.
                self.file.close()
        shutil.rmtree(self._directory, ignore_errors=True)


class _LocalCopyWriter(AtomicWriter[_PrivateFile], cached.LocalTempFile):  # type: ignore[misc]
    """It has the attributes of a LocalTempFile, which forwards the other calls to `fh`."""

    fh: Any = None
    _is_pickled = False
    _local_error: OSError | None = None

    def __init__(
        self,
        fs: Any,
        path: str,
        fn: str,
        mode: str = "wb",
        autocommit: bool = True,
        seek: int = 0,
        pickled_name: str | None = None,
        **options: Any,
    ) -> None:
        adapt_codecs()
        is_cache = isinstance(fs, cached.WholeFileCacheFileSystem)  # `open_files` passes the cache's target.
        if "x" in mode:
            if fs.exists(path):
                raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
            options["mode"] = "create"
        private = _PrivateFile(fn)
        try:
            if "a" in mode or "r" in mode:
                try:
                    shutil.copyfile(pickled_name or fn, private.name)
                except FileNotFoundError:  # `open_files` and earlier versions of fsspec download nothing.
                    if pickled_name:
                        raise
                    with contextlib.suppress(FileNotFoundError):
                        (fs.fs if is_cache else fs).get_file(path, private.name)
            private.file = open(private.name, mode)  # noqa: SIM115
            if seek:
                private.file.seek(seek)
        except BaseException:
            private.close()
            raise
        self.fs, self.fh, self.mode, self.size, self.kwargs = fs, private.file, mode, None, options
        self._cached_name, self._is_closed = fn, False
        self.autocommit = autocommit and not (is_cache and fs._intrans)  # `filecache::` ignores its transaction.
        super().__init__(private, path, autocommit=self.autocommit)

    def __reduce__(self) -> Any:
        self._is_pickled = True
        arguments = (self.fs, self.path, self._cached_name, "r+b", self.autocommit, self.tell(), self.fn)
        return _LocalCopyWriter, arguments

    def __del__(self) -> None:
        if not self._is_pickled:  # The pickle starts from the private file.
            super().__del__()

    def __enter__(self) -> Self:
        return self

    def __iter__(self) -> Iterator[Any]:
        return iter(self.fh)

    @property
    def closed(self) -> bool:
        return self._is_closed

    @property
    def fn(self) -> str:
        """`open_files` takes this name and uploads the file before it closes it."""
        if not self.closed:
            self._flush_file()
        self._check_failure()
        return self._cached_name if self._is_stored else str(self.fh.name)

    def write(self, data: Any) -> Any:
        with self._abort_on_os_error():
            return self.fh.write(data)

    @contextlib.contextmanager
    def _abort_on_os_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._abort(error)
            self._local_error = OSError(error.errno, error.strerror, self.path)
            raise

    def _check_failure(self) -> None:
        """A text wrapper calls `close` after its last flush has failed, and raises only the second error."""
        if self._local_error is not None:
            raise self._local_error
        super()._check_failure()

    def _flush_file(self) -> None:
        if self._session is not None:
            with self._abort_on_os_error():
                self.fh.flush()

    def _close_file(self) -> None:
        was_closed, self._is_closed = self._is_closed, True
        if self._session is not None and not was_closed:
            with self._abort_on_os_error():
                self.fh.close()
                if not self._autocommit:  # The transaction can read the file, and append to it.
                    self._session.copy_to_cache()

    def _store_object(self, session: _PrivateFile) -> None:
        session.is_cached = True  # A failed upload can have been applied, so it ends the old copy too.
        cached.LocalTempFile.commit(self)
        self._mark_stored()

    def _mark_stored(self) -> None:
        session, self._session, self._is_stored = self._session, None, True
        if session is not None:
            session.move_to_cache()

    def _abort(self, cause: BaseException | None) -> None:
        super()._abort(cause)
        if self._is_discarded and isinstance(self.fs._transaction, _LocalCopyTransaction):
            with contextlib.suppress(ValueError):
                self.fs._transaction.files.remove(self)


class _LocalCopyTransaction(ExitCheckingTransaction, cached.WriteCachedTransaction):  # type: ignore[misc]
    fs: Any

    def complete(self, commit: bool = True) -> None:
        """The base class uploads open files too. After a failure it stays in the transaction, and keeps its files."""
        file_system, files = self.fs, list(self.files)
        try:
            if commit:
                for file in files:
                    if not file.closed:  # A wrapper can still hold bytes.
                        raise ValueError(f"{file.path!r} is still open, so no file of the transaction is stored")
                names = {file.path: file.fn for file in files}  # The last file of a path replaces the others.
                file_system.put(list(names.values()), list(names))
                for file in files:
                    file._mark_stored()
        finally:
            file_system._intrans, file_system._transaction, self.fs = False, None, None
            self.files.clear()
            for file in files:
                file.discard()


def adapt_local_caches(file_system_type: type) -> None:
    """The instances for other file systems stay as they are."""

    def is_adapted(fs: Any) -> bool:
        return fs is not None and (isinstance(fs, file_system_type) or is_adapted(getattr(fs, "fs", None)))

    def create_file(cls: type, fs: Any = None, *_: Any, **_options: Any) -> Any:
        return object.__new__(_LocalCopyWriter if cls is cached.LocalTempFile and is_adapted(fs) else cls)

    def create_transaction(cls: type, fs: Any = None, *_: Any, **_options: Any) -> Any:
        is_local = cls in (Transaction, cached.WriteCachedTransaction) and isinstance(
            fs, cached.WholeFileCacheFileSystem
        )
        return object.__new__(_LocalCopyTransaction if is_local and is_adapted(fs) else cls)

    cached.LocalTempFile.__new__ = staticmethod(create_file)
    Transaction.__new__ = staticmethod(create_transaction)
