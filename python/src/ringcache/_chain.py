"""Chains of fsspec file systems, such as `simplecache::dir::ringcache`. Each has the next one as `fs`."""

from collections.abc import Iterator
from typing import Any

from fsspec.implementations.dirfs import DirFileSystem


def iterate_chain(file_system: Any) -> Iterator[Any]:
    while file_system is not None:
        yield file_system
        file_system = getattr(file_system, "fs", None)


def chain_contains(file_system: Any, file_system_type: type) -> bool:
    return any(isinstance(layer, file_system_type) for layer in iterate_chain(file_system))


def get_outer_path(file_system: Any, path: str) -> str:
    """Return the name in `file_system` of `path`, which is a name in the last file system of its chain."""
    for layer in reversed(list(iterate_chain(file_system))):
        if isinstance(layer, DirFileSystem) and layer.path:
            path = path.removeprefix(layer.path + "/")
    return path


def resolve_paths(file_system: Any, paths: list[str]) -> tuple[Any, list[str]]:
    """Return the last file system of the chain, and its name for each of `paths`."""
    *wrappers, target = iterate_chain(file_system)
    for wrapper in wrappers:
        if isinstance(wrapper, DirFileSystem):
            paths = wrapper._join(paths)
    return target, target._strip_protocol(paths)


def get_marker_stages(file_system: Any, paths: list[str]) -> list[int]:
    """Return a sort key for each of `paths` that puts commit markers last."""
    target, paths = resolve_paths(file_system, paths)
    return list(target.client._plan_transfer((path + "/", path) for path in paths))
