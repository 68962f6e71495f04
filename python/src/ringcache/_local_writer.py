"""The file and the transaction of a write under `simplecache::` or `filecache::`.

The bytes are in a private local file, which never starts from the cached copy: that can be outdated or partial.
"""

import contextlib
import errno
import io
import itertools
import os
import shutil
import tempfile
import threading
from collections.abc import Iterable, Iterator
from typing import Any, Self

from fsspec.implementations import cached

from ._cached_copies import get_cached_name, record_change
from ._chain import get_marker_stages, resolve_paths
from ._compression import adapt_codecs
from ._errors import VersionChangedError
from ._writer import AtomicWriter, ExitCheckingTransaction


def get_pending_files(cache: Any) -> list["LocalWriter"]:
    """Return the closed files that the current transaction will store."""
    return [file for file in list(cache.transaction.files) if file._is_pending] if cache._intrans else []


def find_pending_file(cache: Any, path: str) -> "LocalWriter | None":
    return next((file for file in get_pending_files(cache) if file.path == path), None)


def _new_conflict_error(path: str) -> VersionChangedError:
    message = "the object was written or removed since this file was opened: open it again"
    return VersionChangedError(errno.ESTALE, message, path)


class _PrivateFile:
    def __init__(self, parent_directory: str, base_name: str) -> None:
        self._directory = tempfile.mkdtemp(prefix=".ringcache-", dir=parent_directory)
        self.name = os.path.join(self._directory, base_name)
        self.file: Any = None
        self._process_id = os.getpid()

    def close(self) -> None:
        if self._process_id != os.getpid():  # The file belongs to the parent of this fork.
            return
        if self.file is not None:
            with contextlib.suppress(OSError):  # A failed flush does not matter any more.
                self.file.close()
        shutil.rmtree(self._directory, ignore_errors=True)


class LocalWriter(AtomicWriter[_PrivateFile], cached.LocalTempFile):  # type: ignore[misc]
    """It has the attributes of a LocalTempFile, which forwards the other calls to `fh`."""

    fh: Any = None
    _is_pickled = _is_pending = _has_replaced_pending_file = False
    _base_name: str | None = None  # The private file of the transaction that the bytes start from
    _local_error: OSError | None = None
    _replaced_etag: str | None = None  # The version that the bytes start from, which is the only one to replace

    def __init__(
        self, cache: Any, path: str, mode: str, autocommit: bool, offset: int = 0, pickled_name: str | None = None
    ) -> None:
        adapt_codecs()
        if "x" in mode and (find_pending_file(cache, path) or cache.fs.isfile(path)):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        cache._mkcache()
        self._is_exclusive, self._is_update = "x" in mode, "a" in mode or "r" in mode
        directory, base_name = os.path.split(get_cached_name(cache, path))
        private = _PrivateFile(os.path.dirname(os.path.dirname(pickled_name)) if pickled_name else directory, base_name)
        try:
            if pickled_name:  # The two writers share their bytes, so neither's `close` undoes the other's writes.
                os.link(pickled_name, private.name)
            elif self._is_update and (pending := find_pending_file(cache, path)):
                shutil.copyfile(pending.fn, private.name)
                self._base_name = pending.fn
            elif self._is_update:
                self._download_object(cache, path, private.name, is_required="r" in mode)
            private.file = open(private.name, "r+b" if pickled_name else mode)  # noqa: SIM115
            if offset:
                private.file.seek(offset)
        except BaseException:
            private.close()
            raise
        self.fs, self.fh, self.mode, self.autocommit = cache, private.file, mode, autocommit
        self.size: int | None = None
        self._is_closed = False
        super().__init__(private, path, autocommit=autocommit)

    def _download_object(self, cache: Any, path: str, name: str, *, is_required: bool) -> None:
        target, (target_path,) = resolve_paths(cache, [path])
        target.client.sync(target_path)
        try:
            self._replaced_etag = cache.fs.info(path).get("etag")
        except FileNotFoundError:
            if is_required:
                raise
            self._is_exclusive = True
        else:
            cache.fs.get_file(path, name)

    def __reduce__(self) -> Any:
        self._flush_file()
        self._is_pickled = True
        self._is_exclusive, self._replaced_etag = "x" in self.mode, None  # The unpickled writer can store first.
        return LocalWriter, (self.fs, self.path, self.mode, self.autocommit, self.tell(), self.fn)

    def __del__(self) -> None:
        if not self._is_pickled:  # The pickle starts from the private file.
            super().__del__()

    def __enter__(self) -> Self:
        return self

    def __iter__(self) -> Iterator[Any]:
        return iter(self.fh)

    def __next__(self) -> Any:
        return next(self.fh)

    @property
    def closed(self) -> bool:
        return self._is_closed

    @property
    def fn(self) -> str:
        return str(self.fh.name)

    def tell(self) -> int:
        """The `ls` of a transaction calls this on closed files too."""
        return int(self.fh.tell()) if self.size is None else self.size

    def write(self, data: Any) -> Any:
        with self._abort_on_os_error():
            return self.fh.write(data)

    def writelines(self, lines: Iterable[Any]) -> None:
        for line in lines:
            self.write(line)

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
        if self._session is None or was_closed:
            return
        with self._abort_on_os_error():
            self.fh.close()
            self.size = os.path.getsize(self.fn)
        if not self._autocommit and self.fs._intrans and self in self.fs.transaction.files:
            with self.fs.transaction.pending_files_lock:
                self._replace_pending_file()

    def _replace_pending_file(self) -> None:
        if previous := find_pending_file(self.fs, self.path):
            if self._is_update and previous.fn != self._base_name:
                message = "the transaction wrote the path after this file was opened: repeat the whole transaction"
                self._abort(error := VersionChangedError(errno.ESTALE, message, self.path))
                raise error
            self._is_exclusive |= previous._is_exclusive
            if self._is_update:
                self._replaced_etag = previous._replaced_etag
            self._has_replaced_pending_file = True
            previous._leave_transaction()
            previous.discard()
        self._is_pending = True

    def _store_object(self, session: _PrivateFile) -> None:
        mode = "xb" if self._is_exclusive else "wb"
        try:
            with (
                open(session.name, "rb") as source,
                self.fs.fs.open(self.path, mode, _replaced_etag=self._replaced_etag) as destination,
            ):
                shutil.copyfileobj(source, destination)
        except BaseException as error:
            record_change(self.fs, self.path)  # A failed upload can have been applied.
            is_conflict = isinstance(error, FileExistsError | FileNotFoundError) and error.filename != session.name
            if self._replaced_etag and is_conflict:
                raise _new_conflict_error(self.path) from error
            raise
        self._mark_stored()

    def _mark_stored(self) -> None:
        session, self._session, self._is_stored = self._session, None, True
        self._leave_transaction()
        if session is None:
            return
        with contextlib.closing(session):
            record_change(self.fs, self.path)

    def _leave_transaction(self) -> None:
        if self.fs._transaction is not None:
            with contextlib.suppress(ValueError):
                self.fs._transaction.files.remove(self)

    def _abort(self, cause: BaseException | None) -> None:
        super()._abort(cause)
        if self._is_discarded and not self._has_replaced_pending_file:  # Otherwise the transaction has lost a write.
            self._leave_transaction()


io.BufferedIOBase.register(LocalWriter)


class LocalTransaction(ExitCheckingTransaction):
    fs: Any

    def __init__(self, file_system: Any) -> None:
        super().__init__(file_system)
        self.pending_files_lock = threading.RLock()

    def complete(self, commit: bool = True) -> None:
        cache, files = self.fs, list(self.files)
        try:
            if commit:
                _store_files(cache, files)
        finally:
            cache._intrans, cache._transaction, self.fs = False, None, None
            self.files.clear()
            for file in files:
                file.discard()


def _store_files(cache: Any, files: list[LocalWriter]) -> None:
    for file in files:
        file._check_failure()
        if not file.closed:  # A wrapper can still hold bytes.
            raise ValueError(f"{file.path!r} is still open, so no file of the transaction is stored")
        if file._session is None:
            raise ValueError(f"{file.path!r} was discarded after it had replaced an earlier write of the transaction")
    stages = get_marker_stages(cache, [file.path for file in files])
    files = [files[index] for index in sorted(range(len(files)), key=stages.__getitem__)]
    groups = itertools.groupby(files, lambda file: file._is_exclusive or file._replaced_etag is not None)
    for is_conditional, grouped_files in groups:
        group = list(grouped_files)
        if is_conditional:
            for file in group:
                file.commit()
            continue
        for file in group:  # A failed `put` can have stored any of them.
            record_change(cache, file.path)
        cache.fs.put([file.fn for file in group], [file.path for file in group])
        for file in group:
            file._mark_stored()
