"""Transactions in forks, and the order of their commit markers."""

import multiprocessing

import fsspec
import pytest


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_fork_cannot_write_into_its_parents_transaction(file_system, directory):
    def write_files():
        with pytest.raises(RuntimeError, match="transaction of process"):
            file_system.pipe_file(directory + "/refused", b"")
        with file_system.open(directory + "/autocommit", "wb", autocommit=True):
            pass
        with file_system.transaction:
            file_system.touch(directory + "/child")

    with file_system.transaction:
        file_system.touch(directory + "/parent")
        process = multiprocessing.get_context("fork").Process(target=write_files)
        process.start()
        process.join()
    assert process.exitcode == 0
    assert file_system.find(directory) == [f"{directory}/{name}" for name in ("autocommit", "child", "parent")]


def test_transaction_stores_a_marker_last(cluster, file_system, directory):
    file_system.start_transaction()
    with file_system.open(directory + "/_SUCCESS", "w"):
        file_system.touch(directory + "/part")
    with cluster.deny_requests("PutObject", directory + "/part"), pytest.raises(PermissionError):
        file_system.end_transaction()
    assert file_system.find(directory) == []


def test_transaction_stores_the_last_write_of_a_path(file_system, directory):
    with file_system.transaction:
        for data in (b"first", b"second"):
            file_system.pipe({f"{directory}/{name}": data for name in ("_SUCCESS", "part")})
    assert list(file_system.cat(directory + "/*").values()) == [b"second"] * 2


def test_exclusive_marker_before_its_files_is_refused(file_system, directory):
    file_system.start_transaction()
    with file_system.open(directory + "/_SUCCESS", "x"):
        file_system.touch(directory + "/part")
    with pytest.raises(ValueError, match="open the marker last, or create a lock before the transaction"):
        file_system.end_transaction()
    assert file_system.find(directory) == []
    file_system.touch(directory + "/later")
    assert file_system.find(directory) == [directory + "/later"]


def test_exclusive_markers_after_their_files_are_stored(file_system, directory):
    names = ["part", "_delta_log/00000000000000000001.json", "_delta_log/00000000000000000002.json", "_SUCCESS"]
    with file_system.transaction:
        for name in names:
            file_system.pipe_file(f"{directory}/{name}", b"", mode="create")
    assert file_system.find(directory) == sorted(f"{directory}/{name}" for name in names)


@pytest.mark.parametrize(("mode", "compression"), [("wb", None), ("w", None), ("w", "gzip"), ("a", None)])
@pytest.mark.parametrize("is_open_file", [False, True])
def test_transaction_with_an_open_file_stores_nothing(file_system, directory, mode, compression, is_open_file):
    file_system.start_transaction()
    file_system.touch(directory + "/closed")
    if is_open_file:
        file = fsspec.open(f"ringcache://{directory}/open", mode, compression=compression).open()
    else:
        file = file_system.open(directory + "/open", mode, compression=compression)
    with pytest.raises(ValueError, match="/open' is still open"):
        file_system.end_transaction()
    assert (file.closed, file_system.find(directory)) == (True, [])


def test_update_after_a_write_of_its_transaction_is_refused(client, file_system, directory):
    client.write(path := directory + "/file", b"old")
    with file_system.transaction:
        with file_system.open(path, "ab") as file:
            file.write(b"+first")
        with pytest.raises(OSError, match="earlier write"):
            file_system.open(path, "ab")
        assert client.read(path) == b"old"
    assert client.read(path) == b"old+first"
