"""Stores the archive of a `zip://member::ringcache://` URL with its last member. fsspec leaves it to a finalizer."""

import sys
import weakref
from typing import Any

from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.zip import ZipFileSystem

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


def adapt_zip_archives() -> None:
    """Only an archive that `fsspec.open` or `open_files` has created changes. Its members are all in one OpenFiles."""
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
