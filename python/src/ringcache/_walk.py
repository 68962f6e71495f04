"""The traversal of a tree."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any


def raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error


def _list_nothing(paths: Iterable[str]) -> Iterator[tuple[str, list[Any]]]:
    return ((path, []) for path in paths)


def walk_tree(
    list_directory: Callable[[str], list[Any]],
    path: str,
    maxdepth: int | None = None,
    topdown: bool = True,
    on_error: str | Callable[[OSError], None] = raise_unless_absent,
    detail: bool = False,
    *,
    list_siblings: Callable[[Iterable[str]], Iterable[tuple[str, list[Any]]]] = _list_nothing,
    infos: list[Any] | None = None,
    **_: Any,
) -> Iterator[tuple[str, Any, Any]]:
    """A name starts with a slash if its key has two in a row. fsspec's `walk` would merge it with another name.

    `list_siblings` pairs directories with their `infos`. `list_directory` lists each for which those are empty.
    """
    if maxdepth is not None and maxdepth < 1:
        raise ValueError(f"maxdepth is {maxdepth}, expected at least 1")
    try:
        infos = infos or list_directory(path)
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
    child_options = maxdepth and maxdepth - 1, topdown, on_error, detail
    for child, child_infos in list_siblings(directory_infos[name]["name"] for name in directories if maxdepth != 1):
        yield from walk_tree(list_directory, child, *child_options, list_siblings=list_siblings, infos=child_infos)
    if not topdown:
        yield result
