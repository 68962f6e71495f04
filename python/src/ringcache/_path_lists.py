"""The sources and destinations of a transfer."""

import errno
import os
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.utils import isfilelike


def convert_path_lists(sources: Any, destinations: Any) -> tuple[Any, Any]:
    """The base class pairs two sequences by index only if they are lists, and ignores the rest of the longer one."""
    sources, destinations = (list(paths) if isinstance(paths, tuple) else paths for paths in (sources, destinations))
    if are_lists(sources, destinations) and len(sources) != len(destinations):
        raise ValueError(f"there are {len(sources)} sources and {len(destinations)} destinations, expected as many")
    return sources, destinations


def are_lists(sources: Any, destinations: Any) -> bool:
    return isinstance(sources, list) and isinstance(destinations, list)


def check_directories_are_expanded(file_system: AbstractFileSystem, sources: list[Any], directories: set[str]) -> None:
    """The base class takes two lists for single files even with `recursive`, and so would omit a directory's files."""
    names = set(map(file_system._strip_protocol, sources))
    for directory in sorted(directories):
        if directory.rpartition("/")[0] not in directories and not names.issuperset(file_system.find(directory)):
            message = "two lists of paths pair single files, also with recursive=True: use one call for each directory"
            raise OSError(errno.EISDIR, message, directory)


def get_output_name(output: Any) -> str:
    """Return a name that is equal for two destinations of `get` if they are the same file."""
    return repr(output) if isfilelike(output) else str(os.path.abspath(output))
