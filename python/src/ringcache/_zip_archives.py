"""Stores the archive of a `zip://member::ringcache://` URL with its last member. fsspec leaves it to a finalizer."""

import errno
import functools
import sys
import traceback
import weakref
from typing import Any

from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.zip import ZipFileSystem

from ._errors import RingcacheError
from ._modes import is_read_only
from ._writer import AtomicWriter, CompressedWriter


class _LastMember:
    """A compressor whose `close` also ends the archive."""

    def __init__(self, archive: Any, member: Any) -> None:
        self._archive, self._member, self.write = archive, member, member.write

    def close(self) -> None:
        self._member.close()
        self._archive.zip.close()


def _end_with_last_member(archive: Any, paths: set[str]) -> None:
    get_archive = weakref.ref(archive)  # A cycle would delay the warning about an archive that is dropped.

    def open_member(path: str, mode: str = "rb", **options: Any) -> Any:
        archive: Any = get_archive()
        member = ZipFileSystem._open(archive, path, mode, **options)
        is_last = paths == {path}
        paths.discard(path)
        return CompressedWriter(archive.fo, _LastMember(archive, member), is_new=True) if is_last else member

    archive._open = open_member


def _adapt_archive_of_pandas(archive: Any) -> None:
    """`to_parquet` creates the archive of its URL with `url_to_fs`, and returns without closing it."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) == ("pandas.io.parquet", "_get_path_or_handle"):
            url, mode = str(frame.f_locals["path"]), frame.f_locals["mode"]
            if is_read_only(mode):
                return
            if frame.f_locals["is_dir"]:
                archive.zip.close()
                archive.fo.discard()
                message = "pandas never closes the archive of a partitioned table: pass a zip file system, and close it"
                raise RingcacheError(errno.ENOTSUP, message, url)
            _end_with_last_member(archive, {archive._strip_protocol(url.partition("::")[0])})
            return


def adapt_zip_archives() -> None:
    """Only an archive that `open_files` or pandas has created changes, because all of its members are known."""
    initialize_archive = ZipFileSystem.__init__

    @functools.wraps(initialize_archive)
    def initialize_and_adapt_archive(archive: Any, *arguments: Any, **options: Any) -> None:
        initialize_archive(archive, *arguments, **options)
        if isinstance(archive.of, OpenFile) and isinstance(archive.fo, AtomicWriter):
            _adapt_archive_of_pandas(archive)

    ZipFileSystem.__init__ = initialize_and_adapt_archive
    initialize = OpenFiles.__init__

    def initialize_and_adapt(open_files: Any, *arguments: Any, **options: Any) -> None:
        initialize(open_files, *arguments, **options)
        archive = open_files.fs
        if (
            isinstance(archive, ZipFileSystem)
            and isinstance(archive.of, OpenFile)
            and isinstance(archive.fo, AtomicWriter)
            and not is_read_only(open_files.mode)
            and sys._getframe(1).f_code.co_qualname == "open_files"
        ):
            _end_with_last_member(archive, {archive._strip_protocol(member.path) for member in open_files})

    OpenFiles.__init__ = initialize_and_adapt
