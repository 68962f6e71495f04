"""Reads of one file in several ranges, around an overwrite."""

import contextlib
import functools
import io
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest
from fsspec.implementations.arrow import ArrowFSWrapper

import ringcache


@pytest.fixture
def path(client, directory):
    client.write(f"{directory}/file", b"old chunk, old index")
    return f"{directory}/file"


def read_open_file(file_system, path, start, end=None):
    with file_system.open(path) as file:
        file.seek(start, io.SEEK_END if start < 0 else io.SEEK_SET)
        return file.read(-1 if end is None else end - start)


@pytest.fixture(params=["cat_file", "cat_ranges", "open"])
def read_range(request, file_system, path):
    return {
        "cat_file": lambda start, end=None: file_system.cat_file(path, start, end),
        "cat_ranges": lambda start, end=None: file_system.cat_ranges([path], start, end, on_error="raise")[0],
        "open": lambda start, end=None: read_open_file(file_system, path, start, end),
    }[request.param]


def test_range_of_a_new_version_does_not_follow_the_old_index(client, path, read_range):
    assert read_range(-9) == b"old index"
    client.write(path, b"new chunk, new index")
    with pytest.raises(ringcache.VersionChangedError):
        read_range(1, 9)
    assert (read_range(-9), read_range(1, 9)) == (b"new index", b"ew chunk")


@pytest.mark.parametrize("index_range", [(-9, None), (0, 1)])
def test_retry_is_refused_until_it_starts_over(client, file_system, path, read_range, index_range):
    read_range(*index_range)
    client.write(path, b"new chunk, new index")
    for _ in range(3):
        with pytest.raises(ringcache.VersionChangedError):
            read_range(1, 9)
    file_system.cat_file(path)
    assert read_range(1, 9) == b"ew chunk"


def test_read_that_began_inside_the_file_is_refused_once(client, path, read_range):
    read_range(4, 9)
    client.write(path, b"new chunk, new index")
    with pytest.raises(ringcache.VersionChangedError):
        read_range(1, 9)
    assert read_range(1, 9) == b"ew chunk"


def test_reader_that_starts_over_is_not_refused(client, file_system, path, read_range):
    assert (read_range(-9), read_range(1, 9)) == (b"old index", b"ld chunk")
    client.write(path, b"longer chunk, new index")
    assert (read_range(-9), read_range(1, 9)) == (b"new index", b"onger ch")
    file_system.pipe(path, b"own write of this thread")
    assert (read_range(-6), read_range(4, 9)) == (b"thread", b"write")
    client.write(path, b"whole")
    assert file_system.cat_file(path) == b"whole"


def test_cat_ranges_returns_one_version_across_batches(client, file_system, path, monkeypatch):
    def open_after_overwrite(path):
        client.write(path, b"new chunk, new index")
        return client.open(path)

    monkeypatch.setattr(file_system.client, "open", open_after_overwrite)
    results = file_system.cat_ranges([path, path], [0, -9], [3, -6])
    assert list(map(type, results)) == [ringcache.VersionChangedError] * 2


def test_parquet_footer_is_not_applied_to_another_version(client, file_system, path):
    def write_days(*days):
        buffer = io.BytesIO()
        pyarrow.parquet.write_table(pyarrow.table({"day": days}), buffer, row_group_size=1)
        client.write(path, buffer.getvalue())

    def open_dataset():
        dataset = pyarrow.dataset.dataset(path, filesystem=file_system)
        next(dataset.get_fragments()).ensure_complete_metadata()
        return dataset

    write_days(1, 2, 3)
    outdated, is_second_day = open_dataset(), pyarrow.dataset.field("day") == 2
    write_days(2, 3, 4)
    for _ in range(3):
        with pytest.raises(ringcache.VersionChangedError):
            outdated.to_table(filter=is_second_day)
    assert open_dataset().to_table(filter=is_second_day).num_rows == 1


@pytest.fixture
def store_file_system(cluster):
    """pyarrow's S3 client, on the store itself."""
    variables = cluster.read_variables()
    store = pyarrow.fs.S3FileSystem(
        endpoint_override=variables["RINGCACHE_STORE_ENDPOINT"],
        region=variables["AWS_REGION"],
        access_key=variables["AWS_ACCESS_KEY_ID"],
        secret_key=variables["AWS_SECRET_ACCESS_KEY"],
    )
    return ArrowFSWrapper(store)


@pytest.mark.parametrize("is_index_from_another_process", [False, True])
@pytest.mark.parametrize("method", ["cat_file", "open"])
def test_interleaved_readers_get_the_same_ranges_as_from_the_store(
    cluster, client, file_system, store_file_system, directory, method, is_index_from_another_process
):
    """Nothing tells the first reader's range from the second reader's, so it is of the new version on both."""

    def run_readers(target, write_object, path):
        read_range = functools.partial(read_open_file, target) if method == "open" else target.cat_file
        write_object(path, b"old chunk, old index")
        if is_index_from_another_process:
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                first_index = executor.submit(read_range, path, 11, 20).result()
        else:
            first_index = read_range(path, 11, 20)
        write_object(path, b"new chunk, new index")
        second_index = None if is_index_from_another_process else read_range(path, 11, 20)
        return first_index, second_index, read_range(path, 1, 9)

    from_store = run_readers(store_file_system, cluster.write_to_store, directory + "/store")
    assert run_readers(file_system, client.write, directory + "/cache") == from_store
    assert (from_store[0], from_store[2]) == (b"old index", b"ew chunk")


@pytest.mark.parametrize(
    ("first_read", "start", "end"),
    [(["read_text"], 0, 3), (["read_text"], 4, 9), (["head", 8], -5, None), (["cat_file", 0, 20], 0, 20)],
)
def test_independent_read_of_a_new_version_is_not_refused(client, file_system, path, first_read, start, end):
    getattr(file_system, first_read[0])(path, *first_read[1:])
    client.write(path, data := b"new and longer chunk, new index")
    assert file_system.cat_file(path, start, end) == data[start:end]


def test_first_chunk_does_not_follow_the_old_index(client, file_system, path):
    file_system.cat_file(path, -9)
    client.write(path, b"new chunk, new index")
    with pytest.raises(ringcache.VersionChangedError):
        file_system.cat_file(path, 0, 9)


@pytest.mark.xfail(raises=AssertionError, reason="the calls of two readers equal those of one that has started over")
def test_two_readers_in_one_process_do_not_combine_versions(client, file_system, path):
    first_index = file_system.cat_file(path, -9)
    client.write(path, b"new chunk, new index")
    file_system.cat_file(path, -9)  # by the second reader
    with contextlib.suppress(ringcache.VersionChangedError):
        assert (first_index, file_system.cat_file(path, 1, 9)) == (b"old index", b"ld chunk")


def test_index_is_outdated_by_own_overwrite(file_system, directory):
    path = directory + "/shard"
    file_system.pipe(path, b"1" * 100 + b"index")
    file_system.cat_file(path, -5)
    file_system.pipe(path, b"2" * 200 + b"index")
    with pytest.raises(ringcache.VersionChangedError):
        file_system.cat_file(path, 10, 20)


def test_range_up_to_end_does_not_restart_read_of_header(client, file_system, directory):
    path = directory + "/array"
    client.write(path, b"v1" + b"1" * 100)
    with file_system.open(path) as file:
        file.read(2)
    client.write(path, b"v2" + b"2" * 100)
    with file_system.open(path) as file:
        file.seek(2)
        with pytest.raises(ringcache.VersionChangedError):
            file.read(100)


def test_own_append_keeps_the_index_of_its_base(file_system, path, read_range):
    read_range(0, 3)
    file_system.pipe(path, b", appended", mode="append")
    assert read_range(22, 25) == b"app"


def test_own_append_to_another_version_outdates_the_index(client, file_system, path, read_range):
    read_range(0, 3)
    client.write(path, b"new chunk, new index")
    file_system.pipe(path, b", appended", mode="append")
    with pytest.raises(ringcache.VersionChangedError):
        read_range(4, 9)


def test_open_file_can_start_over_from_the_end(client, file_system, path):
    file_system.head(path, 3)
    client.write(path, b"new chunk, new index")
    assert read_open_file(file_system, path, -9) == b"new index"
