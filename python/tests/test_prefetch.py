import io
import os
import tarfile

import pytest
from local_cluster import read_retained_copies, wait_until

SHARD_SIZE = 20 << 20


def start_counting(cluster):
    """Return a function that returns how many bytes the store has served since this call."""

    def get_total():
        return cluster.call_emulator("GET", "stats")["bytes_served"]

    initial_total = get_total()
    return lambda: get_total() - initial_total


def test_prefetch_is_no_first_lookup(cluster, client, directory):
    replaced, created = f"{directory}/replaced", f"{directory}/created"
    cluster.write_to_store(replaced, b"old")
    count_bytes = start_counting(cluster)
    client.prefetch([created, replaced])
    wait_until(count_bytes)
    cluster.write_to_store(replaced, b"newer")
    cluster.write_to_store(created, b"new")
    assert client.read_batch([replaced, created]) == [b"newer", b"new"]


def test_prefetch_is_no_read(cluster, client, directory):
    path = f"{directory}/file"
    cluster.write_to_store(path, b"unread")
    count_bytes = start_counting(cluster)
    client.prefetch([path])
    wait_until(count_bytes)
    cluster.write_to_store(path, b"also unread")
    client.delete(path)  # After a read of the first version, this would raise VersionChangedError.
    assert read_retained_copies(client, path) == [b"also unread"]


def test_next_batch_of_shards_is_fetched_whole(cluster, client, directory):
    paths, data = [f"{directory}/{name}" for name in ("a", "b")], os.urandom(SHARD_SIZE)
    for path in paths:
        cluster.write_to_store(path, data)
    count_bytes = start_counting(cluster)
    batches = client.read_batches([path] for path in paths)
    assert next(batches) == [data]
    wait_until(lambda: count_bytes() >= 2 * SHARD_SIZE, timeout=20)
    assert next(batches) == [data]


def test_long_read_is_one_request_of_its_own_bytes(cluster, client, directory):
    path, data = f"{directory}/part.parquet", os.urandom(3 << 20)
    cluster.write_to_store(path, data)
    offset, length = 1 << 20, 160 << 10
    count_bytes = start_counting(cluster)
    with client.open(path) as file:
        file.seek(offset)
        assert file.read(length) == data[offset : offset + length]
        wait_until(lambda: count_bytes() >= length)
        assert count_bytes() == length
        assert file.read(10) + file.read() == data[offset + length :]


def test_webdataset_reads_and_prefetches_shards(cluster, directory):
    library = pytest.importorskip("webdataset")
    from ringcache.webdataset import WebDataset

    with library.TarWriter(f"ringcache://{directory}/a.tar") as writer:
        writer.write({"__key__": "a", "txt": b"first"})
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as writer:
        writer.addfile(tarfile.TarInfo("b.txt"))
    cluster.write_to_store(f"{directory}/b.tar", archive.getvalue())
    count_bytes = start_counting(cluster)
    samples = iter(WebDataset(f"ringcache://{directory}/{{a,b}}.tar", shardshuffle=False))
    assert next(samples)["txt"] == b"first"
    wait_until(lambda: count_bytes() >= 2 * tarfile.RECORDSIZE, timeout=20)
    assert [sample["__key__"] for sample in samples] == ["b"]
