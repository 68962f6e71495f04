"""The directories that this process has made and not yet filled.

The store gets no object for them: fsspec makes the parent directory of each file that it writes, even in a transaction.
"""

from collections.abc import Iterable


def _list_ancestors(path: str) -> list[str]:
    return [path[:index] for index, character in enumerate(path) if character == "/"]


class EmptyDirectories:
    """Each step is one operation on a set, so threads, forks and signal handlers need no lock."""

    def __init__(self) -> None:
        self._paths: set[str] = set()

    def add(self, path: str) -> None:
        if "/" in path:  # Only a worker's answer shows that a bucket exists.
            self._paths.add(path)

    def list_children(self, path: str) -> set[str]:
        prefix = path + "/"
        return {
            prefix + name[len(prefix) :].partition("/")[0] for name in self._paths.copy() if name.startswith(prefix)
        }

    def __contains__(self, path: str) -> bool:
        return path in self._paths or bool(self.list_children(path))

    def record_file(self, path: str) -> None:
        """From now on, the store shows whether the directories above the stored file `path` exist."""
        self._paths.difference_update([path, *_list_ancestors(path)])

    def remove_trees(self, paths: Iterable[str]) -> None:
        roots = set(paths)
        self._paths.difference_update(
            [name for name in self._paths.copy() if name in roots or not roots.isdisjoint(_list_ancestors(name))]
        )
