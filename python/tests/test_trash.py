"""Which writes and removals keep the replaced version, and the calls that list and restore it."""

import contextlib
import time

import fsspec
import pandas
import pytest
from local_cluster import read_retained_copies

import ringcache


@pytest.fixture
def path(client, directory):
    client.write(f"{directory}/file", b"previous")
    return f"{directory}/file"


def write_data(file, mode):
    file.write(b"new" if "b" in mode else "new")


MODES = [("wb", None), ("w", None), ("wb", "gzip"), ("w", "gzip"), ("r+b", None), ("w+", None)]


@pytest.mark.parametrize(("mode", "compression"), MODES)
@pytest.mark.parametrize("is_transaction", [False, True])
def test_bare_close_keeps_the_previous_version(client, file_system, path, mode, compression, is_transaction):
    with file_system.transaction if is_transaction else contextlib.nullcontext():
        file = file_system.open(path, mode, compression=compression)
        write_data(file, mode)
        file.close()
    assert client.read(path) != b"previous"
    assert read_retained_copies(client, path) == [b"previous"]


def test_bare_close_of_a_multipart_file_keeps_the_previous_version(client, path):
    with contextlib.closing(client.create(path)) as file:
        file.write(b"x" * (9 << 20))
    assert read_retained_copies(client, path) == [b"previous"]


def test_bare_close_inside_a_block_keeps_the_previous_version(client, open_file, path):
    with open_file(path, "wb") as file:
        file.close()
    assert read_retained_copies(client, path) == [b"previous"]


def test_pandas_keeps_the_previous_version(client, path):
    pandas.DataFrame({"value": [1]}).to_csv("ringcache://" + path)
    assert read_retained_copies(client, path) == [b"previous"]


@pytest.mark.parametrize(("mode", "compression"), MODES)
def test_finished_write_keeps_no_copy(client, file_system, open_file, directory, path, mode, compression):
    with open_file(path, mode, compression=compression) as file:
        write_data(file, mode)
    with file_system.transaction, open_file(path, mode, compression=compression) as file:
        write_data(file, mode)
    file = file_system.open(path, mode, compression=compression)
    write_data(file, mode)
    file.commit()
    file.close()
    client.write(path + ".other", b"other")
    with fsspec.open_files(
        [f"ringcache://{path}", f"ringcache://{path}.other"], mode, compression=compression
    ) as files:
        write_data(files[0], mode)
    assert client.list_trash(directory + "/") == []


@pytest.mark.parametrize("method", ["delete", "rm", "rm_file"])
@pytest.mark.parametrize("permanent", [False, True])
def test_removal_keeps_a_direct_write_unless_it_is_permanent(cluster, client, file_system, path, method, permanent):
    cluster.write_to_store(path, b"direct")
    getattr(client if method == "delete" else file_system, method)(path, permanent=permanent)
    assert not file_system.exists(path)
    assert read_retained_copies(client, path) == ([] if permanent else [b"direct"])


def test_copies_are_listed_and_restored(cluster, client, directory):
    path = f"{directory}/a b é"
    for data in (b"first", b"second"):
        cluster.write_to_store(path, data)
        client.sync(path)  # Another test's listing can have cached the absence, which makes the reason "missed".
        client.delete(path)
    entries = client.list_trash(f"s3://{directory}/")
    assert [(entry.path, entry.size, entry.reason) for entry in entries] == [(path, 5, "deleted"), (path, 6, "deleted")]
    assert entries[0].retained_at == pytest.approx(time.time(), abs=120)
    assert entries[0].expires_at - entries[0].retained_at == pytest.approx(7 * 24 * 3600, abs=120)
    assert (client.restore(path), client.read(path)) == (entries[1], b"second")
    with pytest.raises(FileExistsError):
        client.restore(path, entry_id=entries[0].id)
    client.restore(path, entry_id=entries[0].id, replace=True)
    assert client.read(path) == b"first"
    with pytest.raises(FileNotFoundError, match="the trash has no copy"):
        client.restore(path + ".absent")
    assert isinstance(entries[0], ringcache.TrashEntry)


def test_restore_to_a_directory_keeps_the_name(cluster, client, file_system, directory):
    cluster.write_to_store(path := directory + "/table/part", b"rows")
    client.delete(path)
    client.restore(path, destination=directory + "/recovered/")
    assert file_system.cat(directory, recursive=True) == {directory + "/recovered/part": b"rows"}
