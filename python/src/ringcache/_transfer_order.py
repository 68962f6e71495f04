"""The order in which a transfer writes the files that it has found by a listing."""

import collections
import posixpath
import re

_HEX_NUMBER_PATTERN = re.compile("[a-fA-F]*[0-9][0-9a-fA-F]*")


def order_listed_paths(paths: list[str], stages: list[int]) -> list[int]:
    """Return the indexes of `paths` by stage and name. Markers of one stage publish each other, so v2 precedes v10."""
    groups = collections.defaultdict(list)
    for index, (path, stage) in enumerate(zip(paths, stages, strict=True)):
        groups[stage, posixpath.dirname(path)].append(index)
    ordered = []
    for group in sorted(groups, key=lambda group: (group[0], _pad_numbers(group[1]))):
        sort_keys = _get_sort_keys([paths[index] for index in groups[group]])
        ordered += [index for _, index in sorted(zip(sort_keys, groups[group], strict=True))]
    return ordered


def _get_sort_keys(paths: list[str]) -> list[str]:
    """Return the sort key of each of the `paths` of one directory.

    A number of fixed width need not be decimal, so it is padded only if another path has one of another width after the
    same prefix, and the paths' lengths differ.
    """
    if len(set(map(len, paths))) == 1:
        return paths
    widths = collections.defaultdict(set)
    for path in paths:
        for number in _HEX_NUMBER_PATTERN.finditer(path):
            widths[path[: number.start()]].add(len(number[0]))

    def pad_variable_width(number: re.Match[str]) -> str:
        return _pad_numbers(number[0]) if len(widths[number.string[: number.start()]]) > 1 else number[0]

    return [_HEX_NUMBER_PATTERN.sub(pad_variable_width, path) for path in paths]


def _pad_numbers(name: str) -> str:
    return re.sub("[0-9]+", lambda digits: digits[0].zfill(20), name)
