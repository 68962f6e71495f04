"""Deletions after a read that may have missed a direct write."""

import subprocess
import sys
import time

import pytest
from local_cluster import read_retained_copies, wait_until

import ringcache


@pytest.fixture
def path(directory):
    return f"{directory}/file"


@pytest.fixture(params=["get", "cat_file", "open", "open_version"])
def read_file(request, client, file_system, path, tmp_path):
    def download_file():
        file_system.get(path, str(tmp_path / "copy"))
        return (tmp_path / "copy").read_bytes()

    return {
        "get": download_file,
        "cat_file": lambda: file_system.cat_file(path),
        "open": lambda: file_system.open(path).read(),
        "open_version": lambda: client.open(path, client.stat(path)).read(),
    }[request.param]


@pytest.mark.parametrize("old_data", [b"old", b""])
def test_rm_is_refused_until_the_direct_write_is_read(cluster, file_system, directory, path, read_file, old_data):
    def read_after_direct_write():
        file_system.pipe({path: old_data, f"{directory}/other": b"other"})
        read_file()
        cluster.write_to_store(path, b"direct")
        return read_file()

    wait_until(lambda: read_after_direct_write() == old_data)  # A refresh can find the write before the read.
    for argument in (path, path, directory):
        with pytest.raises(ringcache.VersionChangedError, match="missed a direct write"):
            file_system.rm(argument, recursive=True)
    assert len(file_system.find(directory)) == 2
    assert read_file() == b"direct"
    file_system.rm(directory, recursive=True)
    assert not file_system.exists(directory)


def test_delete_admits_a_write_of_another_client(client, path):
    client.write(path, b"old")
    client.read(path)
    program = "import ringcache, sys; ringcache.Client().write(sys.argv[1], b'new')"
    subprocess.run([sys.executable, "-c", program, path], check=True)
    client.delete(path)
    with pytest.raises(FileNotFoundError):
        client.stat(path)


@pytest.mark.parametrize("event", ["delay", "write", "copy_to", "copy_from", "move", "delete"])
def test_delete_admits_a_direct_write_that_no_read_has_missed(cluster, client, path, event):
    client.write(path, b"old")
    client.write(path + ".other", b"other")
    client.read(path)
    {
        "delay": lambda: time.sleep(5.1),
        "write": lambda: client.write(path, b"own"),
        "copy_to": lambda: client.copy(path + ".other", path),
        "copy_from": lambda: client.copy(path, path + ".other"),
        "move": lambda: client.move(path, path + ".other"),
        "delete": lambda: client.delete(path),
    }[event]()
    cluster.write_to_store(path, b"direct")
    client.delete(path)
    with pytest.raises(cluster.store.exceptions.NoSuchKey):
        cluster.read_from_store(path)


def test_rm_after_an_outdated_read_of_another_process_keeps_the_unread_version(cluster, client, path):
    def read_after_direct_write():
        client.write(path, b"old")
        client.read(path)
        cluster.write_to_store(path, b"direct")
        return client.read(path)

    wait_until(lambda: read_after_direct_write() == b"old")  # A refresh can find the write before the read.
    earlier_copies = read_retained_copies(client, path)
    program = "import ringcache, sys; ringcache.Client().delete(sys.argv[1])"
    subprocess.run([sys.executable, "-c", program, path], check=True)
    with pytest.raises(FileNotFoundError):
        client.stat(path)
    assert read_retained_copies(client, path) == [*earlier_copies, b"direct"]


def test_delete_admits_a_write_that_follows_the_stat_of_a_read_version(client, path):
    client.write(path, b"old")
    version = client.stat(path)
    client.read(path)
    program = "import ringcache, sys; ringcache.Client().write(sys.argv[1], b'new')"
    subprocess.run([sys.executable, "-c", program, path], check=True)
    time.sleep(1.1)  # The owner allows 1 s for the transit of a query.
    client.open(path, version).close()
    client.delete(path)
    with pytest.raises(FileNotFoundError):
        client.stat(path)


@pytest.mark.parametrize(
    ("read_file", "is_refused"), [("cat_file", True), ("open", True), ("open_version", False)], indirect=["read_file"]
)
def test_rm_loses_no_restored_write_after_an_outdated_read(cluster, client, path, read_file, is_refused):
    """A Version has no lookup time, so the write through the cache seems to have followed its read."""

    def get_stored_time():
        bucket, key = path.split("/", 1)
        return cluster.store.head_object(Bucket=bucket, Key=key)["LastModified"]

    # The store keeps no versions, so equal bytes within the same second stand for a restore.
    def restore_within_one_second():
        client.write(path, b"restored")
        written_at = get_stored_time()
        cluster.write_to_store(path, b"removed")
        client.sync(path)
        client.read(path)
        cluster.write_to_store(path, b"restored")
        return get_stored_time() == written_at

    def read_after_restore():
        wait_until(restore_within_one_second)
        time.sleep(1.1)  # The owner allows 1 s for the transit of a query.
        return read_file()

    wait_until(lambda: read_after_restore() == b"removed")  # A refresh can find the write before the read.
    if is_refused:
        with pytest.raises(ringcache.VersionChangedError):
            client.delete(path)
        assert cluster.read_from_store(path) == b"restored"
    else:
        client.delete(path)
        assert (client.list_trash(path)[-1].reason, read_retained_copies(client, path)[-1]) == ("missed", b"restored")
