"""Failures of the client's own host, and of the mapper's deletions. None passes for absence or success."""

import errno
import os
import tempfile

import fsspec
import pandas
import pytest

import ringcache
from ringcache.fsspec import RingcacheFileSystem


@pytest.mark.parametrize("method", ["exists", "find", "glob", "cat_file"])
def test_missing_binary_is_no_absent_object(client, directory, tmp_path, monkeypatch, method):
    client.write(path := directory + "/file", b"data")
    monkeypatch.setattr(ringcache._sidecar, "_BINARY", tmp_path / "removed")
    monkeypatch.setattr(ringcache._sidecar, "_sidecars", {})
    with pytest.raises(ringcache.RingcacheError, match="/removed"):
        getattr(RingcacheFileSystem(skip_instance_cache=True), method)(path)


@pytest.mark.parametrize("variable", ["RINGCACHE_TLS_CA", "RINGCACHE_CONFIG"])
def test_missing_file_of_a_setting_is_no_absent_object(directory, tmp_path, monkeypatch, variable):
    monkeypatch.setenv(variable, str(tmp_path / "removed"))
    with pytest.raises(ringcache.RingcacheError):
        RingcacheFileSystem(skip_instance_cache=True).exists(directory + "/file")


def test_missing_temporary_directory_is_no_absent_object(client, file_system, directory, tmp_path, monkeypatch):
    client.write(path := directory + "/file", b"data")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "removed"))
    with pytest.raises(ringcache.RingcacheError, match="/removed"):
        file_system.open(path, "r+b")


def fail_write_back(monkeypatch, file):
    """Do as Linux does once it has evicted pages that it could not write: they are zeros, and one sync fails."""

    def fail_sync(_descriptor):
        monkeypatch.undo()
        raise OSError(errno.EIO, "write-back has failed")

    os.pwrite(file._session._file.fileno(), bytes(4), 0)
    for name in ("fsync", "fdatasync"):
        monkeypatch.setattr(os, name, fail_sync)


def test_failed_write_back_of_the_spool_stores_nothing(client, file_system, directory, monkeypatch):
    client.write(path := directory + "/file", b"first")
    file = file_system.open(path, "ab")
    file.write(b"second")
    fail_write_back(monkeypatch, file)
    with pytest.raises(OSError, match="write-back"):
        file.close()
    assert client.read(path) == b"first"


def test_failed_write_back_of_the_spool_fails_a_read_and_the_write(client, file_system, directory, monkeypatch):
    client.write(path := directory + "/file", b"first")
    file = file_system.open(path, "r+b")
    file.write(b"F")
    fail_write_back(monkeypatch, file)
    with pytest.raises(OSError, match="write-back"):
        file.read()
    with pytest.raises(ValueError, match="has failed earlier"):
        file.close()
    assert client.read(path) == b"first"


@pytest.mark.parametrize(("method", "arguments"), [("clear", ()), ("pop", ("key",)), ("__delitem__", ("key",))])
def test_mapper_reports_a_failed_deletion(cluster, directory, method, arguments):
    mapper = fsspec.get_mapper("ringcache://" + directory)
    mapper.clear()
    mapper["key"] = b"value"
    with cluster.deny_requests("DeleteObject", directory), pytest.raises(PermissionError):
        getattr(mapper, method)(*arguments)
    assert dict(mapper) == {"key": b"value"}
    getattr(mapper, method)(*arguments)
    assert dict(mapper) == {}


def test_pandas_reports_wrong_key(directory):
    options = {"access_key_id": "wrong", "secret_access_key": "wrong"}
    with pytest.raises(PermissionError):
        pandas.read_csv(f"ringcache://{directory}/table.csv", storage_options=options)
