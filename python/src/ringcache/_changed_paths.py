"""Tells the local caches above the file system which objects a call has changed. Only the file system expands paths."""

import contextlib
import contextvars
from collections.abc import Iterable, Iterator

_collections: contextvars.ContextVar[tuple[set[str], ...]] = contextvars.ContextVar("changed_paths", default=())


def report_changed_paths(paths: Iterable[str]) -> None:
    """Call this before the change: a failed request can have been applied."""
    paths = list(paths)
    for collection in _collections.get():
        collection.update(paths)


@contextlib.contextmanager
def collect_changed_paths() -> Iterator[set[str]]:
    paths: set[str] = set()
    token = _collections.set((*_collections.get(), paths))
    try:
        yield paths
    finally:
        _collections.reset(token)
