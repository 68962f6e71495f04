"""The sources and destinations of a transfer."""

import errno
import os
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.local import make_path_posix
from fsspec.utils import isfilelike

from ._errors import RingcacheError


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


def omit_unmoved_pairs(pairs: list[tuple[str, str]]) -> list[tuple[str, str]]:
    """Return the pairs of a move that change a name, or raise if one would replace or delete a source that stays."""
    unmoved = {source for source, destination in pairs if source == destination and not source.endswith("/")}
    moves = [(source, destination) for source, destination in pairs if source != destination]
    for source, destination in moves:
        if destination in unmoved:
            message = f"the sources {destination!r} and {source!r} have the same destination {destination!r}"
            raise RingcacheError(errno.EINVAL, message, source)
        if source in unmoved:
            raise RingcacheError(
                errno.EINVAL, f"the source has the destinations {source!r} and {destination!r}", source
            )
    return moves


def check_outputs_are_inside(destination: str, pairs: list[tuple[str, str]]) -> None:
    """Refuse a key with "..". Even one that seems to stay inside `destination` leaves it through a symbolic link."""
    root = make_path_posix(destination).rstrip("/")
    for source, output in pairs:
        if ".." in output.removeprefix(root).split("/"):
            raise ValueError(f"{source!r} would be copied to {output!r}, which can be outside the destination {root!r}")


def get_output_name(output: Any) -> str:
    """Return a name that is equal for two destinations of `get` if they are the same file."""
    return repr(output) if isfilelike(output) else str(os.path.abspath(output))
