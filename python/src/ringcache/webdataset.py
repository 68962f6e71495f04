"""WebDataset for "ringcache://bucket/key" URLs. Importing this module registers that scheme with the library."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

import webdataset
from webdataset.cache import FileCache, StreamingOpen

from ._batches import look_ahead
from ._client import Client
from ._reader import FileReader
from ._writer import FileWriter

__all__ = ["WebDataset", "prefetch_shards"]

_SCHEME = "ringcache"


def _open_url(url: str, mode: str = "rb", *_: Any, **__: Any) -> FileReader | FileWriter:
    return Client().open(url) if mode == "rb" else Client().create(url)


def _prefetch_shard(shard: str | dict[str, Any]) -> None:
    url = shard if isinstance(shard, str) else shard["url"]
    if url.startswith(_SCHEME + "://"):
        with contextlib.suppress(OSError):  # The shard's own open reports it, to the pipeline's handler.
            Client().prefetch([url])


def prefetch_shards(shards: Iterable[Any]) -> Iterator[Any]:
    """A pipeline stage for just before the one that opens shards. The workers fetch the next shards meanwhile."""
    return look_ahead(shards, _prefetch_shard)


class WebDataset(webdataset.WebDataset):  # type: ignore[misc]
    """`webdataset.WebDataset` with `prefetch_shards`."""

    def append(self, stage: Any) -> None:
        if isinstance(stage, StreamingOpen | FileCache):
            super().append(prefetch_shards)
        super().append(stage)


webdataset.gopen_schemes[_SCHEME] = _open_url
