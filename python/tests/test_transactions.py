"""Transactions in forks, and the order of their commit markers."""

import multiprocessing

import fsspec
import pytest


@pytest.mark.parametrize("chain", ["", "simplecache::", "filecache::"])
@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_fork_cannot_write_into_its_parents_transaction(file_system, directory, chain):
    def write_files():
        with pytest.raises(RuntimeError, match="transaction of process"):
            target.pipe_file(directory + "/refused", b"")
        with target.open(directory + "/autocommit", "wb", autocommit=True):
            pass
        with target.transaction:
            target.touch(directory + "/child")

    target, _ = fsspec.core.url_to_fs(f"{chain}ringcache://{directory}")
    with target.transaction:
        target.touch(directory + "/parent")
        process = multiprocessing.get_context("fork").Process(target=write_files)
        process.start()
        process.join()
    assert process.exitcode == 0
    assert file_system.find(directory) == [f"{directory}/{name}" for name in ("autocommit", "child", "parent")]


@pytest.mark.parametrize(
    "mode", ["w", pytest.param("x", marks=pytest.mark.xfail(strict=False, reason="an exclusive marker can be a lock"))]
)
def test_transaction_stores_a_marker_last(cluster, file_system, directory, mode):
    file_system.start_transaction()
    with file_system.open(directory + "/_SUCCESS", mode):
        file_system.touch(directory + "/part")
    with cluster.deny_requests("PutObject", directory + "/part"), pytest.raises(PermissionError):
        file_system.end_transaction()
    assert file_system.find(directory) == []


def test_transaction_stores_the_last_write_of_a_path(file_system, directory):
    with file_system.transaction:
        for data in (b"first", b"second"):
            file_system.pipe({f"{directory}/{name}": data for name in ("_SUCCESS", "part")})
    assert list(file_system.cat(directory + "/*").values()) == [b"second"] * 2


def test_exclusive_marker_guards_the_later_files_of_its_transaction(client, file_system, directory):
    file_system.start_transaction()
    file_system.pipe_file(directory + "/_SUCCESS", b"", mode="create")
    file_system.touch(directory + "/part")
    client.write(directory + "/_SUCCESS", b"first")
    with pytest.raises(FileExistsError):
        file_system.end_transaction()
    assert file_system.find(directory) == [directory + "/_SUCCESS"]
