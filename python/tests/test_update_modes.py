"""Files that append, seek or read while they write."""

import contextlib
import errno
import gzip
import io
import os
import pickle
import random
import zipfile

import fsspec
import numpy
import pandas
import pytest

import ringcache

pytestmark = pytest.mark.filterwarnings("ignore:the write of .* was discarded")


@pytest.fixture
def path(client, directory):
    client.write(f"{directory}/file", b"complete")
    return f"{directory}/file"


def write_file(file_system, path, mode, data):
    with file_system.open(path, mode) as file:
        file.write(data)


def call_method(file, name, arguments):
    try:
        return getattr(file, name)(*arguments)
    except io.UnsupportedOperation:
        return io.UnsupportedOperation


@pytest.mark.parametrize("mode", ["ab", "a+b", "r+b", "rb+", "w+b"])
@pytest.mark.parametrize("seed", range(5))
def test_random_calls_equal_those_on_a_local_file(client, file_system, path, tmp_path, mode, seed):
    generator = random.Random(seed)
    (local_path := tmp_path / "file").write_bytes(b"complete")
    with file_system.open(path, mode) as file, open(local_path, mode, buffering=0) as local_file:
        has_sought = False
        for _ in range(200):
            size = generator.randrange(40)
            name, *arguments = generator.choice(
                [
                    ("write", bytes(generator.choices(b"abc\n", k=size + 1))),
                    *(("seek", size, whence) for whence in (io.SEEK_SET, io.SEEK_CUR, io.SEEK_END)),
                    ("read", size - 1),
                    ("readline",),
                    ("truncate", 4 * size),
                    ("tell",),
                ]
            )
            if "a" in mode and name == "write" and has_sought:  # Such a write is refused, except at the end.
                assert file.seek(0, io.SEEK_END) == local_file.seek(0, io.SEEK_END)
            if name in ("seek", "write", "truncate") or (name != "tell" and file.readable()):
                has_sought = name == "seek"
            assert call_method(file, name, arguments) == call_method(local_file, name, arguments), (name, arguments)
        assert client.read(path) == b"complete"
    assert client.read(path) == local_path.read_bytes()


@pytest.mark.parametrize("mode", ["ab", "a+b", "a", "a+"])
def test_write_at_a_chosen_offset_is_refused_in_append_mode(client, file_system, path, mode):
    file = file_system.open(path, mode)
    file.seek(2)
    with pytest.raises(OSError, match=r"mode 'r\+b'"), file:
        file.write(b"header" if "b" in mode else "header")
    assert client.read(path) == b"complete"


@pytest.mark.filterwarnings("ignore:zip and tar do not support mode 'a'")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_pandas_append_does_not_damage_a_zip_archive(client, path):
    frame = pandas.DataFrame({"value": [1]})
    frame.to_csv(f"ringcache://{path}.zip")
    archive = client.read(path + ".zip")
    with pytest.raises((OSError, ValueError)):
        frame.to_csv(f"ringcache://{path}.zip", mode="a")
    assert client.read(path + ".zip") == archive


@pytest.mark.parametrize(
    ("mode", "expected"), [("a", "completeÄ"), ("at", "completeÄ"), ("r+", "Ämplete"), ("w+", "Ä")]
)
def test_text_modes(file_system, open_file, path, mode, expected):
    with open_file(path, mode, encoding="utf-8") as file:
        file.write("Ä")
        if "+" in mode:
            file.seek(0)
            assert file.read() == expected
    assert file_system.read_text(path, encoding="utf-8") == expected


@pytest.mark.parametrize("mode", ["ab", "r+b", "w+b", "a", "r+", "w+"])
def test_failed_block_leaves_the_object(client, open_file, path, mode):
    with contextlib.suppress(KeyError), open_file(path, mode) as file:
        file.write(b"partial" if "b" in mode else "partial")
        raise KeyError
    assert client.read(path) == b"complete"


def test_unclosed_file_is_discarded(client, file_system, path):
    with pytest.warns(RuntimeWarning, match="never closed"):
        file_system.open(path, "ab").write(b"partial")
    assert client.read(path) == b"complete"


def test_absent_and_existing_objects(client, file_system, path):
    with pytest.raises(FileNotFoundError):
        file_system.open(path + ".new", "r+b")
    with pytest.raises(FileExistsError):
        file_system.open(path, "x+b")
    file = file_system.open(path + ".new", "x+b")
    write_file(file_system, path + ".new", "ab", b"")
    with pytest.raises(FileExistsError):
        file.close()
    assert client.read(path + ".new") == b""


@pytest.mark.parametrize(("suffix", "mode"), [("", "ab"), ("", "r+b"), (".new", "ab")])
@pytest.mark.parametrize("is_direct", [False, True])
def test_update_replaces_no_later_write(cluster, client, file_system, path, suffix, mode, is_direct):
    file = file_system.open(path + suffix, mode)
    file.write(b"!")
    (cluster.write_to_store if is_direct else client.write)(path + suffix, b"later")
    with pytest.raises(ringcache.VersionChangedError, match="open it again"):
        file.close()
    assert cluster.read_from_store(path + suffix) == b"later"


@pytest.mark.parametrize("size", [1, 9 << 20])
def test_update_replaces_no_write_during_its_upload(cluster, file_system, path, monkeypatch, size):
    def commit_after_direct_write(file, session, store_object=ringcache.FileWriter._store_object):
        cluster.write_to_store(path, b"later")
        store_object(file, session)

    monkeypatch.setattr(ringcache.FileWriter, "_store_object", commit_after_direct_write)
    with pytest.raises(ringcache.VersionChangedError):
        write_file(file_system, path, "ab", b"x" * size)
    assert cluster.read_from_store(path) == b"later"


def test_update_does_not_restore_a_removed_object(client, file_system, path):
    file = file_system.open(path, "ab")
    file.write(b"!")
    client.delete(path)
    with pytest.raises(ringcache.VersionChangedError):
        file.close()
    assert not file_system.exists(path)


def test_append_keeps_an_earlier_direct_write(cluster, client, file_system, path):
    client.read(path)
    cluster.write_to_store(path, b"direct")
    write_file(file_system, path, "ab", b"!")
    assert client.read(path) == b"direct!"


def test_unchanged_file_is_not_stored(cluster, file_system, path):
    with cluster.deny_requests("PutObject", path), file_system.open(path, "r+b") as file:
        assert file.read() == b"complete"


@pytest.mark.parametrize("size", [1, 9 << 20])
def test_append_keeps_the_metadata(cluster, client, file_system, path, size):
    cluster.write_with_metadata(path, b"old")
    expected = cluster.get_metadata(path)
    for _ in range(2):
        write_file(file_system, path, "ab", b"x" * size)
    assert cluster.get_metadata(path) == expected
    assert client.read(path) == b"old" + b"x" * 2 * size


def test_open_file_cannot_be_pickled(client, open_file, path):
    with open_file(path, "ab") as file, pytest.raises(TypeError, match="pass its path"):
        pickle.dumps(file)
    assert client.read(path) == b"complete"


def test_failed_local_write_leaves_the_object(client, file_system, path, monkeypatch):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    file = file_system.open(path, "ab")
    file.write(b"first")
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", raise_disk_full)
        with pytest.raises(OSError, match="No space left"):
            file.write(b"second")
    with pytest.raises(ValueError, match="has failed earlier"):
        file.close()
    assert client.read(path) == b"complete"


@pytest.mark.parametrize("compression", ["bz2", "gzip", "lzma", "xz"])
def test_append_adds_a_compressed_stream(open_file, directory, compression):
    for text in ("first;", "second"):
        with open_file(directory + "/log", "at", compression=compression) as file:
            file.write(text)
    with open_file(directory + "/log", "rt", compression=compression) as file:
        assert file.read() == "first;second"


@pytest.mark.parametrize(("mode", "compression"), [("r+b", "gzip"), ("w+b", "gzip"), ("ab", "zip")])
def test_update_that_would_damage_a_compressed_file_is_refused(client, open_file, path, mode, compression):
    client.write(path, data := gzip.compress(b"first"))
    with pytest.raises(ValueError, match="would damage"), open_file(path, mode, compression=compression):
        pass
    assert client.read(path) == data


def test_archive_writers_can_seek(client, file_system, path):
    with file_system.open(path, "w+b") as file:
        numpy.savez(file, first=numpy.arange(3))
    with file_system.open(path, "r+b") as file, zipfile.ZipFile(file, "a") as archive:
        archive.writestr("second", b"2")
    archive = fsspec.filesystem("zip", mode="a", fo="ringcache://" + path)
    archive.pipe("third", b"3")
    archive.close()
    assert zipfile.ZipFile(client.open(path)).namelist() == ["first.npy", "second", "third"]


def test_pandas_appends_rows(client, directory):
    for value in (1, 2):
        pandas.DataFrame({"value": [value]}).to_csv(f"ringcache://{directory}/a", mode="a", header=False, index=False)
    assert client.read(directory + "/a") == b"1\n2\n"


def test_pipe_and_put_can_append(client, file_system, path, tmp_path):
    (source := tmp_path / "source").write_bytes(b"+put")
    file_system.pipe_file(path, b"+pipe", mode="append")
    file_system.put_file(str(source), path, mode="append")
    with pytest.raises(ValueError, match="mode is 'a'"):
        file_system.pipe_file(path, b"lost", mode="a")
    assert client.read(path) == b"complete+pipe+put"
