import pickle

import fsspec
import pytest
from local_cluster import wait_until

import ringcache

READERS = {
    "stat": lambda client, path, **options: client.stat(path, **options).size,
    "stat_batch": lambda client, path, **options: client.stat_batch([path, path], **options)[1].size,
    "read": lambda client, path, **options: len(client.read(path, **options)),
    "read_batch": lambda client, path, **options: len(client.read_batch([path, path], **options)[1]),
    "read_batches": lambda client, path, **options: len(next(client.read_batches([[path]], **options))[0]),
    "open": lambda client, path, **options: client.open(path, **options).size,
    "list_entries": lambda client, path, **options: next(client.list_entries(path, **options)).version.size,
}


def make_outdated(cluster, client, path, read_size):
    """Leave 3 bytes in the cache and 7 in the store."""

    def try_to_make_outdated():
        client.write(path, b"old")
        assert read_size(client, path) == 3
        cluster.write_to_store(path, b"current")
        return read_size(client, path) == 3  # A listing that closely follows a write is not always cached.

    wait_until(try_to_make_outdated)


@pytest.mark.parametrize("method", READERS)
def test_strict_call_sees_a_direct_write(cluster, client, directory, method):
    path, read_size = f"{directory}/file", READERS[method]
    make_outdated(cluster, client, path, read_size)
    assert read_size(client, path, strict=True) == 7
    assert read_size(client, path) == 7


@pytest.mark.parametrize("method", READERS)
def test_strict_client_sees_a_direct_write_after_pickling(cluster, client, directory, method):
    path, read_size = f"{directory}/file", READERS[method]
    strict_client = pickle.loads(pickle.dumps(ringcache.Client(strict=True)))
    make_outdated(cluster, client, path, read_size)
    assert read_size(strict_client, path) == 7


def test_strict_call_leaves_the_next_call_cached(cluster, client, directory):
    path = f"{directory}/file"
    client.write(path, b"old")
    client.stat(path, strict=True)
    cluster.write_to_store(path, b"current")
    assert client.stat(path).size == 3


def test_strict_file_system_sees_a_direct_write(cluster, client, directory):
    path = f"{directory}/file"
    make_outdated(cluster, client, path, READERS["read"])
    with fsspec.open("ringcache://" + path, strict=True) as file:
        assert file.read() == b"current"
