"""Chains of fsspec file systems, such as `simplecache::dir::ringcache`. Each has the next one as `fs`."""

from collections.abc import Iterator
from typing import Any

from fsspec.implementations.dirfs import DirFileSystem


def _iterate_chain(file_system: Any) -> Iterator[Any]:
    while file_system is not None:
        yield file_system
        file_system = getattr(file_system, "fs", None)


def chain_contains(file_system: Any, file_system_type: type) -> bool:
    return any(isinstance(layer, file_system_type) for layer in _iterate_chain(file_system))


def get_marker_stages(file_system: Any, paths: list[str]) -> list[int]:
    """Return a sort key for each of `paths` that puts commit markers last."""
    *wrappers, target = _iterate_chain(file_system)
    for wrapper in wrappers:
        if isinstance(wrapper, DirFileSystem):
            paths = wrapper._join(paths)
    return list(target.client._get_marker_stages(target._strip_protocol(paths)))
