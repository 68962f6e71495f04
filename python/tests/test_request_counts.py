"""Jobs of many small calls must not wait for one request after another."""

import concurrent.futures
import io
import os
import random

import fsspec
from local_cluster import wait_until

from ringcache._sidecar import Session
from ringcache.fsspec import RingcacheFileSystem


def test_reads_around_a_seek_share_their_requests(client, directory, monkeypatch):
    """torch.distributed.checkpoint reads the start, the index and the data of one archive per tensor."""
    size, count = 67_000, 20
    content = random.Random(1).randbytes(size * count)
    client.write(path := f"{directory}/archives", content)
    with client.open(path) as file:
        requests, send_request = [], Session.send_request
        monkeypatch.setattr(Session, "send_request", lambda *arguments: requests.append(send_request(*arguments)))
        for start in random.Random(2).sample(range(0, len(content), size), count):
            for offset, length in ((0, 4), (size - 4096, 4096), (0, 30), (size - 500, 400), (700, 65536), (100, 200)):
                file.seek(start + offset)
                assert file.read(length) == content[start + offset :][:length]
    assert len(requests) <= 2 * count


def test_random_reads_return_the_bytes_at_their_position(client, directory):
    generator = random.Random(3)
    content = generator.randbytes(600_000)
    client.write(path := f"{directory}/file", content)
    with client.open(path) as file:
        expected = io.BytesIO(content)
        for _ in range(1500):
            if generator.random() < 0.4:
                offset = generator.randrange(len(content) + 100)
                assert file.seek(offset) == expected.seek(offset)
            method, length = generator.choice(["read", "readline"]), generator.randrange(1 << generator.randrange(19))
            assert getattr(file, method)(length) == getattr(expected, method)(length)


def test_glob_lists_partitions_concurrently(cluster, directory):
    file_system = RingcacheFileSystem(strict=True)  # Each listing is then a store request.
    paths = [f"{directory}/day={day}/part.parquet" for day in range(5)]
    for path in paths:
        cluster.write_to_store(path, b"data")
    fault = {"kind": "hold-request", "operations": ["ListObjectsV2"], "prefix": f"{directory}/day="}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with cluster.inject_store_fault(**fault) as count_held_listings:
            result = executor.submit(file_system.glob, f"{directory}/*/*.parquet")
            wait_until(lambda: result.done() or (count_held_listings() or 0) >= len(paths), timeout=20)
            assert not result.done()
        assert result.result() == paths


def test_concurrent_globs_share_a_bound_on_descriptors(cluster, directory):
    thread_count, partition_count = 8, 32
    for day in range(partition_count):
        cluster.write_to_store(f"{directory}/day={day}/part.parquet", b"data")
    options = {"skip_instance_cache": True, "zone": directory[-8:]}  # A new sidecar has no idle sessions.
    file_system = fsspec.filesystem("ringcache", strict=True, **options)
    file_system.exists(directory)
    initial_count = len(os.listdir("/proc/self/fd"))
    max_count = initial_count + 2 * partition_count + thread_count
    fault = {"kind": "hold-request", "operations": ["ListObjectsV2"], "prefix": f"{directory}/day="}
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        with cluster.inject_store_fault(**fault) as count_held_listings:
            results = [executor.submit(file_system.glob, f"{directory}/*/*.parquet") for _ in range(thread_count)]
            wait_until(count_held_listings, timeout=20)
            concurrent.futures.wait(results, timeout=1)  # The other threads reach their partitions.
            descriptor_count = len(os.listdir("/proc/self/fd"))
        assert [len(result.result()) for result in results] == [partition_count] * thread_count
    assert descriptor_count <= max_count
