"""Finds the local files that `put` would omit: fsspec's walk ignores failed listings and links to directories."""

import errno
import fnmatch
import os
from collections.abc import Iterable
from typing import Any

from fsspec.implementations.local import LocalFileSystem

from ._errors import RingcacheError
from ._literal_paths import expand_sources


def _can_match_under(pattern: str, directory: str) -> bool:
    for segment, name in zip(pattern.split("/"), directory.split("/"), strict=False):
        if segment == "**":
            break
        if name != segment and not fnmatch.fnmatchcase(name, segment):
            return False
    return True


class _CompleteWalker(LocalFileSystem):  # type: ignore[misc]
    """Follows each link to a directory once, and records failed listings."""

    cachable = False

    def __init__(self) -> None:
        super().__init__()
        self.errors: dict[str, OSError] = {}
        self._first_paths: dict[tuple[int, int], str] = {}  # by the link's device and inode

    def _is_directory(self, entry: os.DirEntry[str]) -> bool:
        if not entry.is_symlink():
            return entry.is_dir()
        status = entry.stat(follow_symlinks=False)
        is_first_path = self._first_paths.setdefault((status.st_dev, status.st_ino), entry.path) == entry.path
        return is_first_path and os.path.isdir(entry.path)

    def ls(self, path: str, detail: bool = False, **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            with os.scandir(path) as entries:
                types = {entry.path: "directory" if self._is_directory(entry) else "file" for entry in entries}
        except (FileNotFoundError, NotADirectoryError):
            return []
        except OSError as error:
            self.errors[path] = error
            return []
        return [{"name": name, "type": kind} for name, kind in types.items()] if detail else list(types)


def list_selected_paths(sources: Any, recursive: bool, maxdepth: int | None) -> list[str]:
    """Return all that `sources` select, also under links, or raise for a directory that cannot be listed."""
    walker = _CompleteWalker()
    patterns = list(map(walker._strip_protocol, sources if isinstance(sources, list) else [sources]))
    try:
        return expand_sources(walker, patterns, recursive, maxdepth)
    finally:
        for directory, error in walker.errors.items():
            if any(_can_match_under(pattern, directory) for pattern in patterns):
                raise error


def check_files_are_planned(selected_paths: list[str], planned_sources: Iterable[str]) -> None:
    """`selected_paths` must be from before the plan's walk, so that a new file is not among them."""
    for path in sorted(set(selected_paths).difference(planned_sources)):
        if os.path.isfile(path):
            message = "put would omit this file: if it is under a symbolic link, upload that directory separately"
            raise RingcacheError(errno.EINVAL, message, path)
