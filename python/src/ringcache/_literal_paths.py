"""A name with `*`, `?` or `[` is a pattern only if no file or directory has it. fsspec always expands it."""

import contextlib
import errno
import glob
import os
from collections.abc import Callable
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.utils import other_paths

from ._errors import RingcacheError


def _is_literal_name(file_system: AbstractFileSystem, path: Any) -> bool:
    try:
        return glob.has_magic(os.fspath(path)) and bool(file_system.exists(path))
    except RingcacheError as error:
        if not str(error.strerror).startswith("InvalidBucketName:"):
            raise
        return False


def expand_sources(
    file_system: AbstractFileSystem, sources: Any, recursive: bool, maxdepth: int | None, **options: Any
) -> list[str]:
    """Return the result of fsspec's `expand_path`, without expanding an existing name."""
    paths = [sources] if isinstance(sources, str | os.PathLike) else list(sources)
    literals = {path for path in paths if _is_literal_name(file_system, path)}
    expanded = set(map(file_system._strip_protocol, literals))
    for path in literals if recursive else ():
        expanded.update(file_system.find(path, maxdepth=maxdepth, withdirs=True))
    if others := [path for path in paths if path not in literals]:
        with contextlib.suppress(FileNotFoundError) if literals else contextlib.nullcontext():
            expanded.update(AbstractFileSystem.expand_path(file_system, others, recursive, maxdepth, **options))
    if not expanded:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), sources)
    return sorted(expanded)


def plan_transfer(
    transfer: Callable[..., None],
    source_system: AbstractFileSystem,
    sources: Any,
    destination_system: AbstractFileSystem,
    destinations: Any,
    *,
    recursive: bool,
    maxdepth: int | None,
    **options: Any,
) -> None:
    """Call fsspec's `copy`, `get` or `put`. An existing name gets the destinations of one without those characters."""
    is_single = not isinstance(sources, list)
    names = [sources] if is_single else sources
    if not isinstance(destinations, list) and any(_is_literal_name(source_system, name) for name in names):
        paths = expand_sources(source_system, sources, recursive, maxdepth)
        if is_single and (not recursive or maxdepth is not None):
            paths = [path for path in paths if not source_system.isdir(path)]
        is_directory = os.fspath(destinations).endswith("/") or destination_system.isdir(destinations)
        is_inside = is_single and is_directory and not os.fspath(sources).endswith("/")
        root = destination_system._strip_protocol(destinations)
        sources, destinations = (
            paths,
            other_paths(paths, root, exists=is_inside, flatten=not is_single) if paths else [],
        )
    transfer(sources, destinations, recursive=recursive, maxdepth=maxdepth, **options)
