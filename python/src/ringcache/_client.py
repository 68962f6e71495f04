import collections
import contextlib
import itertools
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence

from ._batches import collect_batch, look_ahead
from ._errors import decode_error, unwrap_result
from ._reader import FileReader
from ._sidecar import Session, get_sidecar
from ._types import (
    Entry,
    Range,
    TrashEntry,
    Version,
    decode_text,
    decode_trash_entry,
    decode_version,
    encode_flag,
    encode_path,
    encode_prefix,
    encode_read,
    encode_text,
    encode_version,
)
from ._writer import FileWriter

# Each call can always send one listing, so none waits for another. All calls of a process share this many more.
_MAX_EXTRA_LISTINGS = 31

# A token for each extra listing in progress. It has no lock, so that a signal handler can use it.
_extra_listings: set[object] = set()
os.register_at_fork(after_in_child=_extra_listings.clear)


@contextlib.contextmanager
def _reserve_extra_listings(paths: Iterator[str]) -> Iterator[list[str]]:
    """Take as many of `paths` as _MAX_EXTRA_LISTINGS allows now."""
    tokens: list[object] = []
    reserved_paths: list[str] = []
    try:
        while len(_extra_listings) < _MAX_EXTRA_LISTINGS and (path := next(paths, None)) is not None:
            tokens.append(object())
            _extra_listings.add(tokens[-1])
            reserved_paths.append(path)
        yield reserved_paths
    finally:
        _extra_listings.difference_update(tokens)


def _encode_markers(versions: Mapping[str, Version]) -> list[bytes]:
    fields = [field for path, version in versions.items() for field in (encode_path(path), encode_version(version))]
    return [b"%d" % len(versions), *fields]


def _encode_operation(name: bytes, strict: bool) -> list[bytes]:
    return [b"strict", name] if strict else [name]


def _encode_pairs(pairs: Iterable[tuple[str, str]]) -> list[bytes]:
    return [encode_path(path) for pair in pairs for path in pair]


def _receive_entries(session: Session, prefix: str) -> Iterator[Entry]:
    prefix_field = encode_prefix(prefix)
    bucket = decode_text(prefix_field[: prefix_field.index(b"/") + 1])
    with session:
        while fields := session.receive_fields(prefix):
            for key, version in zip(fields[::2], fields[1::2], strict=True):
                yield Entry(bucket + decode_text(key), decode_version(version) if version else None)


class Client:
    """A client of a cluster. It caches nothing, is thread-safe, and can be forked and pickled.

    A path is "bucket/key", optionally after "ringcache://" or "s3://". An argument that is None is read as the
    `ringcache` command reads it: from RINGCACHE_ENDPOINTS, RINGCACHE_TLS, RINGCACHE_TLS_CA, RINGCACHE_STRICT,
    RINGCACHE_ZONE or RINGCACHE_CONFIG, and from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or the AWS profile.

    With `strict`, on the client or on one call, a stat, read or listing is answered by a store request that starts
    after the call, so it sees every direct write. The bytes of that version still come from the cache. It is off
    because each call then waits for the store. Use it for files that others replace directly (journal/strict-reads.md).

    With `zone`, objects over 64 KiB are read from the workers that have that --zone, which saves the transfers between
    zones. It is unset because each zone then caches its own copy. Set it if the data fits one zone's workers
    (journal/zone-local-blocks.md).
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        access_key_id: str | None = None,
        secret_access_key: str | None = None,
        tls: bool | None = None,
        tls_ca: str | os.PathLike[str] | None = None,
        strict: bool | None = None,
        zone: str | None = None,
    ) -> None:
        if (access_key_id, secret_access_key) != (None, None) and not (access_key_id and secret_access_key):
            raise ValueError("access_key_id and secret_access_key must both be nonempty, or both be None")
        variables = {
            "RINGCACHE_ENDPOINTS": endpoints if isinstance(endpoints, str | None) else ",".join(endpoints),
            "AWS_ACCESS_KEY_ID": access_key_id,
            "AWS_SECRET_ACCESS_KEY": secret_access_key,
            "RINGCACHE_STRICT": strict,
            "RINGCACHE_ZONE": zone,
            "RINGCACHE_TLS": tls,
            "RINGCACHE_TLS_CA": "" if tls is False and tls_ca is None else tls_ca,  # An authority implies TLS.
        }
        self._overrides = {name: str(value) for name, value in variables.items() if value is not None}
        self._sidecar = get_sidecar(self._overrides)

    def __getstate__(self) -> tuple[dict[str, str]]:
        return (self._overrides,)  # Credentials from the environment stay out of pickles.

    def __setstate__(self, state: tuple[dict[str, str]]) -> None:
        (self._overrides,) = state
        self._sidecar = get_sidecar(self._overrides)

    def stat(self, path: str, *, strict: bool = False) -> Version:
        """Return the current version of `path`, or raise FileNotFoundError."""
        return unwrap_result(self.stat_batch([path], strict=strict)[0])

    def stat_batch(self, paths: Iterable[str], *, strict: bool = False) -> list[Version | OSError]:
        """Return the version or the error of each of at most MAX_BATCH_SIZE paths."""
        batch = collect_batch(paths)
        fields = self._sidecar.call([*_encode_operation(b"stat", strict), *map(encode_path, batch)])
        return [
            decode_error(error, path) if error else decode_version(version)
            for path, error, version in zip(batch, fields[: len(batch)], fields[len(batch) :], strict=True)
        ]

    def read(self, path: str, offset: int = 0, length: int | None = None, *, strict: bool = False) -> bytes:
        """Return the bytes of `Range(path, offset, length)` in the current version."""
        return unwrap_result(self.read_batch([Range(path, offset, length)], strict=strict)[0])

    def read_batch(self, reads: Iterable[str | Range], *, strict: bool = False) -> list[bytes | OSError]:
        """Return the bytes or the error of each of at most MAX_BATCH_SIZE paths or ranges, of one version per path."""
        batch = collect_batch(reads)
        return self._receive_batch(self._send_batch(batch, strict=strict), batch)

    def read_batches(
        self, batches: Iterable[Iterable[str | Range]], *, strict: bool = False
    ) -> Iterator[list[bytes | OSError]]:
        """Yield `read_batch` of each batch. The next batch is fetched while the caller uses the current one."""
        pending: collections.deque[tuple[Session, list[str | Range]]] = collections.deque()
        for reads in batches:
            batch = collect_batch(reads)
            pending.append((self._send_batch(batch, strict=strict), batch))
            if len(pending) > 1:
                yield self._receive_batch(*pending.popleft())
        if pending:
            yield self._receive_batch(*pending.popleft())

    def prefetch(self, paths: Iterable[str]) -> None:
        """Make the workers fetch large files that will be read soon. This does not wait, and is no stat or read."""
        self._sidecar.call([b"prefetch", *map(encode_path, collect_batch(paths))])

    def _send_batch(self, batch: list[str | Range], *, strict: bool = False) -> Session:
        request = [*_encode_operation(b"read", strict), *itertools.chain.from_iterable(map(encode_read, batch))]
        session = self._sidecar.acquire_session()
        session.send_request(request)
        return session

    def _receive_batch(self, session: Session, batch: list[str | Range]) -> list[bytes | OSError]:
        return self._receive_versioned_batch(session, batch)[0]

    def _receive_versioned_batch(
        self, session: Session, batch: list[str | Range]
    ) -> tuple[list[bytes | OSError], list[bytes]]:
        """Return the result and the encoded version of each read."""
        with session:
            fields = session.receive_fields()
        errors, contents, versions = (fields[index * len(batch) : (index + 1) * len(batch)] for index in range(3))
        results: list[bytes | OSError] = [*contents]

        def prefetch_streamed_file(index: int) -> None:
            if versions[index] and isinstance(read := batch[index], str):
                with contextlib.suppress(OSError):  # Each read has its own error.
                    self.prefetch([read])

        for index in look_ahead(itertools.compress(range(len(batch)), errors), prefetch_streamed_file):
            results[index] = self._resolve_read_error(batch[index], errors[index], versions[index])
        return results, versions

    def _read_with_versions(self, reads: list[Range]) -> list[tuple[bytes, Version] | OSError]:
        batch: list[str | Range] = [*reads]
        results, versions = self._receive_versioned_batch(self._send_batch(batch), batch)
        return [
            result if isinstance(result, OSError) else (result, decode_version(version))
            for result, version in zip(results, versions, strict=True)
        ]

    def _resolve_read_error(self, read: str | Range, error_field: bytes, version_field: bytes) -> bytes | OSError:
        """Return the error of a read. One that has a version was only too large to buffer, and is streamed instead."""
        path, offset, length = read if isinstance(read, Range) else Range(read)
        if not version_field:
            return decode_error(error_field, path)
        try:
            with self.open(path, decode_version(version_field)) as file:
                selected = range(file.size)[offset:][:length]
                file.seek(selected.start)
                return file.read(len(selected))
        except OSError as error:
            return error

    def open(self, path: str, version: Version | None = None, *, strict: bool = False) -> FileReader:
        """Open `version`, by default the current one, for reading."""
        (field,) = self._sidecar.call(
            [*_encode_operation(b"open", strict), encode_path(path), *([encode_version(version)] if version else [])],
            path,
        )
        return FileReader(self._sidecar, path, version or decode_version(field))

    def list_entries(
        self, prefix: str, *, delimiter: str = "", limit: int | None = None, strict: bool = False
    ) -> Iterator[Entry]:
        """Yield, in byte order, at most `limit` entries whose path starts with `prefix`."""
        if limit is not None and limit < 1:
            raise ValueError(f"limit is {limit}, expected at least 1")
        yield from _receive_entries(self._send_listing(prefix, delimiter, limit, strict=strict), prefix)

    def _send_listing(self, prefix: str, delimiter: str, limit: int | None, *, strict: bool = False) -> Session:
        arguments = [encode_prefix(prefix), encode_text(delimiter), b"%d" % (limit or 0)]
        session = self._sidecar.acquire_session()
        session.send_request([*_encode_operation(b"list", strict), *arguments])
        return session

    def _list_directories(self, paths: Iterable[str], limit: int | None = None) -> Iterator[tuple[str, list[Entry]]]:
        """Yield each path with its children, from concurrent listings. This uses no thread: none can start at exit."""
        remaining_paths = iter(paths)
        for first_path in remaining_paths:
            with _reserve_extra_listings(remaining_paths) as extra_paths:
                batch = [first_path, *extra_paths]
                sessions = [self._send_listing(path + "/", "/", limit) for path in batch]
                listings: list[list[Entry]] = [[] for _ in batch]
                for path, session, entries in zip(batch, sessions, listings, strict=True):
                    with contextlib.suppress(FileNotFoundError):
                        entries += _receive_entries(session, path + "/")
            yield from zip(batch, listings, strict=True)

    def _find_nonempty_directories(self, paths: Iterable[str]) -> Iterator[str]:
        return (path for path, entries in self._list_directories(paths, limit=1) if entries)

    def list_buckets(self) -> list[str]:
        """Return the buckets in which the access key has a grant."""
        return list(map(decode_text, self._sidecar.call([b"list_buckets"])))

    def create(
        self,
        path: str,
        *,
        attributes: Mapping[str, str] | None = None,
        exclusive: bool = False,
        autocommit: bool = True,
    ) -> FileWriter:
        """Open `path` for writing. With `exclusive`, storing it raises FileExistsError if the object exists.

        `attributes` are the headers stored with the object, such as content-type and x-amz-meta-*.
        """
        return self._start_write(path, attributes or {}, exclusive=exclusive, autocommit=autocommit)

    def _start_write(
        self,
        path: str,
        attributes: Mapping[str, str],
        *,
        exclusive: bool,
        autocommit: bool = True,
        base: Version | None = None,
    ) -> FileWriter:
        """With `base`, only that version is replaced, and its metadata is kept in place of `attributes`."""
        headers = [encode_text(text) for header in attributes.items() for text in header]
        request = [b"create", encode_path(path), encode_flag(exclusive), *headers]

        def start_session() -> Session:
            session = self._sidecar.acquire_session()
            session.call([b"update", encode_path(path), encode_version(base)] if base else request, path)
            return session

        return FileWriter(start_session, path, autocommit=autocommit)

    def write(self, path: str, data: bytes | bytearray | memoryview, *, exclusive: bool = False) -> None:
        """Store `data`. When this returns, the store holds it and every client sees it."""
        with self.create(path, exclusive=exclusive) as file:
            file.write(data)

    def copy(self, source: str, destination: str) -> None:
        """Copy an object within the store."""
        self._copy_pairs([(source, destination)], {}, skip_absent=False)

    def move(self, source: str, destination: str) -> None:
        """Copy and then delete `source`. If it is overwritten in between, keep it and raise VersionChangedError."""
        if encode_path(source) == encode_path(destination):
            self.sync(source)
            self.stat(source)
        else:
            self._move_pairs([(source, destination)], {})

    def delete(self, path: str, *, permanent: bool = False) -> None:
        """Delete an object. An absent path is not an error. With `permanent`, the trash gets no copy.

        `permanent` saves the copy's time and storage. It is off because a direct write that nobody has read is then
        lost. Use it to erase data, or for data that can be recomputed (journal/trash.md).

        This raises VersionChangedError if the last read of `path` has missed a direct write.
        """
        self._delete_paths([path], permanent=permanent)

    def list_trash(self, path: str) -> list[TrashEntry]:
        """Return the copies of the key `path` and of the directory of that name, by path and oldest first."""
        fields = self._sidecar.call([b"list_trash", encode_prefix(path)], path)
        return list(map(decode_trash_entry, fields[::2], fields[1::2]))

    def restore(
        self, path: str, *, entry_id: str | None = None, destination: str | None = None, replace: bool = False
    ) -> TrashEntry:
        """Write a retained copy of `path`, by default the newest, to `destination`, by default `path`.

        A `destination` with a final slash is a directory. An existing destination raises FileExistsError.
        With `replace`, it goes to the trash instead.
        """
        options = [encode_text(entry_id or ""), encode_path(destination or ""), encode_flag(replace)]
        return decode_trash_entry(*self._sidecar.call([b"restore", encode_path(path), *options], path))

    def _copy_pairs(
        self, pairs: Iterable[tuple[str, str]], markers: Mapping[str, Version], *, skip_absent: bool
    ) -> None:
        """A source in `markers` is copied only while it has that version."""
        self._change_objects(
            [b"copy_batch", encode_flag(skip_absent), *_encode_markers(markers), *_encode_pairs(pairs)]
        )

    def _move_pairs(self, pairs: Iterable[tuple[str, str]], markers: Mapping[str, Version]) -> None:
        self._change_objects([b"move_batch", *_encode_markers(markers), *_encode_pairs(pairs)])

    def _delete_paths(self, paths: Iterable[str], *, permanent: bool) -> None:
        self._change_objects([b"delete_batch", encode_flag(permanent), *map(encode_path, paths)])

    def _change_objects(self, request: list[bytes]) -> None:
        if failure := self._sidecar.call(request):
            raise decode_error(failure[0], decode_text(failure[1]))

    def _get_marker_stages(self, paths: Iterable[str]) -> list[int]:
        """Return a sort key for each path that puts commit markers last. It is 0 for any other file."""
        return list(map(int, self._sidecar.call([b"marker_stages", *map(encode_path, paths)])))

    def _plan_transfer(self, pairs: Iterable[tuple[str, str]], *, is_listed: bool) -> list[int]:
        """Raise if two sources have one destination, or return the indexes of `pairs` in the order of writing."""
        return list(map(int, self._sidecar.call([b"plan", encode_flag(is_listed), *_encode_pairs(pairs)])))

    def _has_recent_marker(self, markers: Mapping[str, Version], sync_age: float) -> bool:
        """Return whether a rewrite since a sync, `sync_age` seconds ago, can keep a version in `markers`."""
        return bool(self._sidecar.call([b"has_recent_marker", b"%d" % (sync_age * 1000), *_encode_markers(markers)]))

    def sync(self, path: str) -> None:
        """Make a direct write of `path` to the store visible to every client."""
        self._sidecar.call([b"sync", encode_path(path)], path)

    def sync_prefix(self, prefix: str) -> None:
        """Sync every path that starts with `prefix`."""
        self._sidecar.call([b"sync_prefix", encode_prefix(prefix)], prefix)
