"""Open bugs of the file system's listings. Each has a file in journal/bugs/."""

import concurrent.futures
import os

import fsspec
import pytest
from local_cluster import wait_until


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/concurrent-globs-exhaust-descriptors.md")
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
