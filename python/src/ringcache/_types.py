"""Value types, and their encoding as fields of the sidecar's messages."""

from typing import NamedTuple


class Version(NamedTuple):
    """One version of an object. `last_modified` is in Unix seconds."""

    etag: str
    size: int
    last_modified: int


class Entry(NamedTuple):
    """One row of a listing. `version` is None for a common prefix."""

    path: str
    version: Version | None


class Range(NamedTuple):
    """At most `length` bytes of `path` at `offset`. A negative offset, without a length, selects the last bytes."""

    path: str
    offset: int = 0
    length: int | None = None


class TrashEntry(NamedTuple):
    """A copy of a deleted or overwritten version of `path`. The times are in Unix seconds."""

    path: str
    id: str
    size: int
    reason: str
    retained_at: int
    expires_at: int


def encode_text(text: str) -> bytes:
    return text.encode("utf-8", "surrogateescape")


def encode_flag(is_set: bool) -> bytes:
    return b"1" if is_set else b""


def decode_text(field: bytes) -> str:
    return field.decode("utf-8", "surrogateescape")


def strip_scheme(path: str) -> str:
    if not isinstance(path, str):
        raise TypeError(f"path is {path!r}, expected a str")
    if "://" not in path:
        return path
    scheme, _, rest = path.partition("://")
    return rest if scheme.lower() in ("ringcache", "s3") else path


def encode_path(path: str) -> bytes:
    return encode_text(strip_scheme(path))


def encode_prefix(prefix: str) -> bytes:
    field = encode_path(prefix)
    return field if b"/" in field else field + b"/"


def encode_read(read: str | Range) -> tuple[bytes, bytes]:
    if not isinstance(read, Range):
        return encode_path(read), b""
    path, offset, length = read
    if length is None:
        return encode_path(path), b"%d -1" % offset if offset else b""
    if offset < 0 or length < 0:
        raise ValueError(f"offset is {offset} and length is {length}: with a length, neither may be negative")
    return encode_path(path), b"%d %d" % (offset, length)


def encode_version(version: Version) -> bytes:
    return b"%d %d %b" % (version.size, version.last_modified, encode_text(version.etag))


def decode_version(field: bytes) -> Version:
    size, last_modified, etag = field.split(b" ", 2)
    return Version(decode_text(etag), int(size), int(last_modified))


def decode_trash_entry(path: bytes, details: bytes) -> TrashEntry:
    size, retained_at, expires_at, reason, entry_id = decode_text(details).split(" ", 4)
    return TrashEntry(decode_text(path), entry_id, int(size), reason, int(retained_at), int(expires_at))
