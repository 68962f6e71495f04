"""The traversal of a tree."""

from collections.abc import Callable, Iterator
from typing import Any


def raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error


def walk_tree(
    list_directory: Callable[[str], list[Any]],
    path: str,
    maxdepth: int | None = None,
    topdown: bool = True,
    on_error: str | Callable[[OSError], None] = raise_unless_absent,
    detail: bool = False,
    **_: Any,
) -> Iterator[tuple[str, Any, Any]]:
    """A name starts with a slash if its key has two in a row. fsspec's `walk` would merge it with another name."""
    if maxdepth is not None and maxdepth < 1:
        raise ValueError(f"maxdepth is {maxdepth}, expected at least 1")
    try:
        infos = list_directory(path)
    except OSError as error:
        if on_error == "raise":
            raise
        if callable(on_error):
            on_error(error)
        return
    directory_infos, file_infos = (
        {info["name"][len(path) + bool(path) :]: info for info in infos if info["type"] == kind}
        for kind in ("directory", "file")
    )
    directories = dict(directory_infos) if detail else list(directory_infos)
    result = path, directories, file_infos if detail else list(file_infos)
    if topdown:
        yield result
    for name in directories if maxdepth != 1 else ():
        child = directory_infos[name]["name"]
        yield from walk_tree(list_directory, child, maxdepth and maxdepth - 1, topdown, on_error, detail)
    if not topdown:
        yield result
