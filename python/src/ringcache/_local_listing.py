"""Listings under `simplecache::` or `filecache::`: the stored objects, and the files of the current transaction."""

import re
from collections.abc import Iterator
from typing import Any

from fsspec.implementations import cached

from ._local_writer import get_pending_files
from ._walk import walk_tree


def get_entry_type(cache: Any, path: str) -> str | None:
    """Return None only for an absent path. fsspec's `exists`, `isfile` and `isdir` take any failure for that."""
    try:
        return str(cache.info(path)["type"])
    except FileNotFoundError:
        return None


def list_directory(cache: Any, path: str, detail: bool = True, **options: Any) -> list[Any]:
    """fsspec appends the files of the transaction, also those that replace a listed object."""
    infos = {(info["name"], info["type"]): info for info in cached.SimpleCacheFileSystem.ls(cache, path, **options)}
    return list(infos.values()) if detail else sorted(name for name, _ in infos)


def list_pending_entries(cache: Any, path: str, maxdepth: int | None = None) -> list[dict[str, Any]]:
    """Return the transaction's closed files at or under `path`, and their directories under it."""
    prefix, infos = path + "/" if path else "", []
    for file in get_pending_files(cache):
        names = [path] if file.path == path else []
        if file.path.startswith(prefix):
            components = re.compile("[^/]+").finditer(file.path, len(prefix))
            names = [file.path[: component.end()] for component in components][:maxdepth]
        for name in names:
            size, kind = (file.size, "file") if name == file.path else (0, "directory")
            infos.append({"name": name, "size": size, "type": kind})
    return infos


def find_entries(
    cache: Any, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **options: Any
) -> Any:
    infos = cache.fs.find(path := cache._strip_protocol(path), maxdepth, withdirs, detail=True, **options)
    if pending := list_pending_entries(cache, path, maxdepth):
        if withdirs and path:
            infos.setdefault(path, {"name": path, "size": 0, "type": "directory"})
        infos |= {info["name"]: info for info in pending if withdirs or info["type"] == "file"}
    return dict(sorted(infos.items())) if detail else sorted(infos)


def walk_entries(cache: Any, path: str, *arguments: Any, **options: Any) -> Iterator[tuple[str, Any, Any]]:
    def list_children(directory: str) -> list[Any]:
        pending = list_pending_entries(cache, directory, maxdepth=1)
        try:
            return [*cache.fs.ls(directory, detail=True), *pending]
        except FileNotFoundError:
            if not pending:
                raise
            return pending

    return walk_tree(list_children, cache._strip_protocol(path), *arguments, **options)
