"""A directory exists only while the store has a key under it."""

import sys
import types

import fsspec
import pytest
from local_cluster import list_stored_names, write_files


def test_repeated_put_has_the_same_destination(cluster, client, file_system, directory, tmp_path):
    write_files(tmp_path, {"part-0": "rows"})
    with cluster.deny_requests("PutObject", directory + "/"), pytest.raises(PermissionError):
        file_system.put(str(tmp_path), directory, recursive=True)
    file_system.put(str(tmp_path), directory, recursive=True)
    assert list_stored_names(client, directory) == {"part-0"}


def test_existing_directory_follows_the_store_after_makedirs(client, file_system, directory):
    client.write(directory + "/part-0", b"rows")
    file_system.makedirs(directory, exist_ok=True)
    client.delete(directory + "/part-0")
    assert not file_system.exists(directory)


def test_missing_bucket_is_not_made(file_system):
    file_system.makedirs("no-such-bucket/directory")
    for path in ("no-such-bucket", "no-such-bucket/directory"):
        assert not file_system.exists(path)


@pytest.mark.parametrize("package", ["lightning.fabric", "lightning_fabric"])
def test_lightning_takes_the_file_system_for_an_object_store(file_system, directory, monkeypatch, package):
    """Lightning is no test dependency. Its CSVLogger calls `makedirs`, and then needs this function or `isdir`."""
    module, known_store = types.ModuleType(package + ".utilities.cloud_io"), object()
    module._is_object_storage = lambda fs: fs is known_store
    monkeypatch.setitem(sys.modules, module.__name__, module)
    file_system.makedirs(directory, exist_ok=True)
    candidates = [file_system, known_store, fsspec.filesystem("file")]
    assert list(map(module._is_object_storage, candidates)) == [True, True, False]
