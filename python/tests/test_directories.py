"""Directories that were made and have no file yet."""

import pytest

from ringcache.fsspec import RingcacheFileSystem


@pytest.mark.parametrize("method", ["mkdir", "makedirs"])
def test_new_directory_exists_in_its_process(client, file_system, directory, method):
    """Lightning's CSVLogger requires this."""
    getattr(file_system, method)(path := directory + "/logs/version_0")
    other = RingcacheFileSystem(skip_instance_cache=True)
    assert (other.isdir(path), other.isdir(directory), other.exists(path + "1")) == (True, True, False)
    assert (other.ls(path), other.ls(directory, detail=False)) == ([], [directory + "/logs"])
    assert list(client.list_entries(directory)) == []


@pytest.mark.parametrize(("method", "arguments"), [("rmdir", ()), ("rm", (True,))])
def test_new_directory_can_be_removed(file_system, directory, method, arguments):
    file_system.mkdir(path := directory + "/empty")
    getattr(file_system, method)(path, *arguments)
    assert not file_system.exists(path)


@pytest.mark.parametrize("method", ["put", "cp", "mv"])
def test_directory_that_has_had_a_file_follows_the_store(client, file_system, directory, method):
    client.write(source := directory + "/source", b"")
    file_system.mkdir(path := directory + "/new")
    getattr(file_system, method)(__file__ if method == "put" else source, path)
    (stored,) = file_system.ls(path, detail=False)
    assert stored.startswith(path + "/")
    client.delete(stored)
    assert not file_system.exists(path)


def test_tree_with_a_new_directory_can_be_moved(file_system, directory):
    file_system.touch(directory + "/old/file")
    file_system.mkdir(directory + "/old/empty")
    file_system.mv(directory + "/old", directory + "/new", recursive=True)
    assert (file_system.find(directory), file_system.exists(directory + "/old")) == ([directory + "/new/file"], False)


def test_missing_bucket_is_not_made(file_system):
    file_system.makedirs("no-such-bucket/directory")
    for path in ("no-such-bucket", "no-such-bucket/directory"):
        assert not file_system.exists(path)
