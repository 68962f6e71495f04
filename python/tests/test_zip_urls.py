"""Writes to `zip://member::ringcache://` URLs."""

import contextlib
import io
import zipfile

import fsspec
import pandas
import pytest

import ringcache

OPTIONS = {"zip": {"mode": "w"}}


def read_members(client, path):
    with zipfile.ZipFile(client.open(path)) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def write_member(path, name, data, archive_mode="w"):
    with fsspec.open(f"zip://{name}::ringcache://{path}", "w", zip={"mode": archive_mode}) as file:
        file.write(data)


def test_end_of_the_member_stores_the_archive_or_raises(cluster, client, directory):
    write_member(path := directory + "/archive.zip", "first", "1")
    with cluster.deny_requests("PutObject", path), pytest.raises(PermissionError):
        write_member(path, "denied", "2")
    write_member(path, "second", "3", archive_mode="a")
    assert read_members(client, path) == {"first": b"1", "second": b"3"}


@pytest.mark.filterwarnings("ignore:the write of .* was discarded", "ignore:.*ZipFileSystem.__del__")
@pytest.mark.parametrize("is_dropped", [False, True])
def test_unfinished_member_leaves_the_archive(client, directory, is_dropped):
    client.write(path := directory + "/archive.zip", b"old")
    open_file = fsspec.open(f"zip://member::ringcache://{path}", "wb", **OPTIONS)
    if is_dropped:
        open_file.open().write(b"partial")
    else:
        with contextlib.suppress(KeyError), open_file as file:
            file.write(b"partial")
            raise KeyError
    del open_file
    assert client.read(path) == b"old"


def test_archive_is_stored_with_the_last_of_several_members(client, file_system, directory):
    path = directory + "/archive.zip"
    for open_file in fsspec.open_files(f"zip://part-*::ringcache://{path}", "wb", num=2, **OPTIONS):
        assert not file_system.exists(path)
        with open_file as file:
            file.write(b"rows")
    assert read_members(client, path) == {"part-0": b"rows", "part-1": b"rows"}


def test_program_can_still_close_the_archive(client, directory):
    with (open_file := fsspec.open(f"zip://member::ringcache://{directory}/archive", "wb", **OPTIONS)) as file:
        file.write(b"data")
    open_file.fs.close()
    assert read_members(client, directory + "/archive") == {"member": b"data"}


def test_pandas_writes_a_member(client, directory):
    url = f"zip://table.csv::ringcache://{directory}/archive"
    pandas.DataFrame({"id": [1]}).to_csv(url, index=False, storage_options=OPTIONS)
    assert read_members(client, directory + "/archive") == {"table.csv": b"id\n1\n"}


def test_pandas_writes_a_parquet_member(cluster, client, directory):
    frame, url = pandas.DataFrame({"id": [1]}), f"zip://table.parquet::ringcache://{directory}/archive"
    with cluster.deny_requests("PutObject", directory), pytest.raises(PermissionError):
        frame.to_parquet(url, storage_options=OPTIONS)
    frame.to_parquet(url, storage_options=OPTIONS)
    assert pandas.read_parquet(io.BytesIO(read_members(client, directory + "/archive")["table.parquet"])).equals(frame)


def test_partitioned_table_is_refused(client, directory):
    client.write(path := directory + "/archive", b"old")
    frame = pandas.DataFrame({"id": [1, 2], "day": [1, 2]})
    with pytest.raises(ringcache.RingcacheError, match="partitioned table"):
        frame.to_parquet(f"zip://table::ringcache://{path}", partition_cols=["day"], storage_options=OPTIONS)
    assert client.read(path) == b"old"
