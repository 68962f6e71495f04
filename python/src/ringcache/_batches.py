import collections
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from ._types import Range

MAX_BATCH_SIZE = 4096
"""The most paths in one batch."""

_LOOKAHEAD_COUNT = 3

_T = TypeVar("_T")
_R = TypeVar("_R")


def collect_batch(items: Iterable[_T]) -> list[_T]:
    if isinstance(items, str | Range):
        raise TypeError(f"the batch is {items!r}, expected a sequence of paths")
    batch = list(itertools.islice(items, MAX_BATCH_SIZE + 1))
    if len(batch) > MAX_BATCH_SIZE:
        raise ValueError(f"the batch has more than the limit of {MAX_BATCH_SIZE} paths")
    return batch


def split_batches(items: Iterable[_T], batch_size: int) -> Iterator[list[_T]]:
    remaining = iter(items)
    while batch := list(itertools.islice(remaining, batch_size)):
        yield batch


def call_in_batches(call: Callable[[list[_T]], list[_R]], items: Iterable[_T]) -> Iterator[_R]:
    """Apply a batch call to any number of items."""
    return itertools.chain.from_iterable(map(call, split_batches(items, MAX_BATCH_SIZE)))


def look_ahead(items: Iterable[_T], prepare: Callable[[_T], None]) -> Iterator[_T]:
    """Yield `items`, and call `prepare` on each but the first a few items before it is yielded."""
    pending: collections.deque[_T] = collections.deque()
    for item in items:
        if pending:
            prepare(item)
        pending.append(item)
        if len(pending) > _LOOKAHEAD_COUNT:
            yield pending.popleft()
    yield from pending
