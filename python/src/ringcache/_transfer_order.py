"""The order in which a transfer writes the files that it has found by a listing."""

import collections
import posixpath
import re


def order_listed_paths(paths: list[str], stages: list[int]) -> list[int]:
    """Return the indexes of `paths` by stage and name. Markers of one stage publish each other, so v2 precedes v10.

    If a directory's names of one stage have equal lengths, they compare as text: their digits can be hexadecimal.
    """
    groups = [(stage, posixpath.dirname(path)) for path, stage in zip(paths, stages, strict=True)]
    lengths = collections.defaultdict(set)
    for group, path in zip(groups, paths, strict=True):
        lengths[group].add(len(path))

    def get_sort_key(index: int) -> tuple[int, str, str]:
        (stage, directory), path = groups[index], paths[index]
        return stage, _pad_numbers(directory), path if len(lengths[groups[index]]) == 1 else _pad_numbers(path)

    return sorted(range(len(paths)), key=get_sort_key)


def _pad_numbers(name: str) -> str:
    return re.sub("[0-9]+", lambda digits: digits[0].zfill(20), name)
