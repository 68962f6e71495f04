"""PyTorch datasets with one sample per file."""

import array
import errno
import functools
import itertools
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import torch
from torch.utils.data import Dataset, DistributedSampler, IterableDataset, get_worker_info

from ._batches import MAX_BATCH_SIZE, call_in_batches, split_batches
from ._client import Client
from ._epoch import SharedEpoch
from ._errors import unwrap_result
from ._types import encode_text

__all__ = ["FileDataset", "IterableFileDataset"]

Transform = Callable[[str, bytes], Any]


class _PathArray:
    """Paths in one buffer. Reading a list of str writes reference counts, so each forked worker would copy it."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._text, self._offsets = bytearray(), array.array("Q", [0])
        for path in paths:
            self._text += encode_text(path)
            self._offsets.append(len(self._text))
        self._indexes = range(len(self._offsets) - 1)

    def __len__(self) -> int:
        return len(self._indexes)

    def __getitem__(self, index: int) -> str:
        index = self._indexes[index]
        return self._text[self._offsets[index] : self._offsets[index + 1]].decode("utf-8", "surrogateescape")

    def __iter__(self) -> Iterator[str]:
        return map(self.__getitem__, self._indexes)


def _collect_paths(client: Client, source: str | Iterable[str], *, strict: bool) -> _PathArray:
    if not isinstance(source, str):
        return _PathArray(source)
    entries = client.list_entries(source.removesuffix("/") + "/", strict=strict)
    paths = _PathArray(entry.path for entry in entries if not entry.path.endswith("/"))
    if not paths:
        raise FileNotFoundError(errno.ENOENT, "the directory has no files", source)
    return paths


def _make_samples(paths: list[str], results: Iterable[bytes | OSError], transform: Transform | None) -> Iterator[Any]:
    contents = (unwrap_result(result) for result in results)
    if transform is None:
        return contents
    # Unlike map, a generator does not take a StopIteration of the transform for its own end.
    return (transform(path, data) for path, data in zip(paths, contents, strict=True))


class FileDataset(Dataset[Any]):
    """A map-style dataset that reads each batch of a DataLoader with one call.

    `source` is a directory, whose files are listed recursively in byte order, or the paths themselves. A sample is
    `transform(path, data)`, by default the bytes. A file that cannot be read raises its error. With `strict`, the
    listing and every read ask the store, and so see direct writes at once.
    """

    def __init__(
        self,
        source: str | Iterable[str],
        transform: Transform | None = None,
        *,
        client: Client | None = None,
        strict: bool = False,
    ) -> None:
        self.client, self.transform, self.strict = client or Client(), transform, strict
        self.paths = _collect_paths(self.client, source, strict=strict)

    def __len__(self) -> int:
        return len(self.paths)

    def __getitem__(self, index: int) -> Any:
        return self._read_samples([index])[0]

    def __getitems__(self, indexes: Sequence[int]) -> list[Any]:
        if type(self).__getitem__ is not FileDataset.__getitem__:  # A DataLoader would bypass the override.
            return [self[index] for index in indexes]
        return self._read_samples(indexes)

    def _read_samples(self, indexes: Sequence[int]) -> list[Any]:
        paths = [self.paths[index] for index in indexes]
        results = call_in_batches(functools.partial(self.client.read_batch, strict=self.strict), paths)
        return list(_make_samples(paths, results, self.transform))


class IterableFileDataset(IterableDataset[Any]):
    """An iterable dataset that reads `read_batch_size` files per call, and prefetches the next call.

    `source`, `transform` and `strict` are those of FileDataset. The files are divided among the ranks of
    torch.distributed as DistributedSampler does, which repeats a few to give every rank the same count, and then among
    DataLoader workers. With `shuffle`, the order depends only on `seed` and `set_epoch`.
    """

    def __init__(
        self,
        source: str | Iterable[str],
        transform: Transform | None = None,
        *,
        client: Client | None = None,
        shuffle: bool = False,
        seed: int = 0,
        rank: int | None = None,
        world_size: int | None = None,
        read_batch_size: int = 256,
        strict: bool = False,
    ) -> None:
        if not 1 <= read_batch_size <= MAX_BATCH_SIZE:
            raise ValueError(f"read_batch_size is {read_batch_size}, expected 1 to {MAX_BATCH_SIZE}")
        self.client, self.transform, self._read_batch_size = client or Client(), transform, read_batch_size
        self._files = FileDataset(source, client=self.client, strict=strict)
        self.paths = self._files.paths
        self._shuffle, self._seed, self._rank, self._world_size = shuffle, seed, rank, world_size
        self._last_process_group: tuple[int, int] | None = None
        self._epoch = SharedEpoch()
        self._create_sampler()  # checks rank and world_size

    def __getstate__(self) -> dict[str, Any]:
        self._find_process_group()  # A spawned DataLoader worker has none.
        return self.__dict__

    def _find_process_group(self) -> tuple[int, int] | None:
        """Return the rank and the world size of torch.distributed, which can be initialized after the constructor."""
        if torch.distributed.is_available() and torch.distributed.is_initialized():
            self._last_process_group = torch.distributed.get_rank(), torch.distributed.get_world_size()
        return self._last_process_group

    def _create_sampler(self) -> DistributedSampler[int]:
        rank, world_size, group = self._rank, self._world_size, self._find_process_group()
        if group is not None:
            rank, world_size = group[0] if rank is None else rank, group[1] if world_size is None else world_size
        elif rank is None and world_size is None:
            rank, world_size = int(os.environ.get("RANK", 0)), int(os.environ.get("WORLD_SIZE", 1))
        return DistributedSampler(self._files, world_size, rank, self._shuffle, self._seed)

    def set_epoch(self, epoch: int) -> None:
        """Select the order of the next iteration, in persistent workers too."""
        self._epoch.set_value(epoch)

    def __len__(self) -> int:
        return len(self._create_sampler())

    def __iter__(self) -> Iterator[Any]:
        return self._generate_samples(self._epoch.value)

    def _generate_samples(self, epoch: int) -> Iterator[Any]:
        sampler = self._create_sampler()
        sampler.set_epoch(epoch)
        indexes = iter(sampler)
        if worker := get_worker_info():
            indexes = itertools.islice(indexes, worker.id, None, worker.num_workers)
        batches, requests = itertools.tee(split_batches(map(self.paths.__getitem__, indexes), self._read_batch_size))
        responses = self.client.read_batches(requests, strict=self._files.strict)
        for paths, results in zip(batches, responses, strict=True):
            yield from _make_samples(paths, results, self.transform)
