"""Writes under simplecache:: and filecache::."""

import contextlib
import gzip
import io
import os
import pickle
import sys
import zipfile

import fsspec
import numpy
import pandas
import pytest
from fsspec.implementations.cached import LocalTempFile

import ringcache

pytestmark = pytest.mark.filterwarnings("ignore:the write of .* was discarded")


@pytest.fixture(params=["simplecache", "filecache"])
def local_cache(request):
    return fsspec.filesystem(request.param, target_protocol="ringcache", skip_instance_cache=True)


@pytest.fixture
def path(client, directory):
    client.write(f"{directory}/file", b"complete")
    return f"{directory}/file"


@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("is_transaction", [False, True])
def test_local_cache_uploads_no_file_of_an_earlier_failed_block(client, local_cache, path, is_transaction, mode):
    with local_cache.transaction if is_transaction else contextlib.nullcontext():
        with contextlib.suppress(KeyError), contextlib.ExitStack() as stack:
            stack.enter_context(local_cache.open(path, mode)).write("partial" if mode == "w" else b"partial")
            raise KeyError
        with local_cache.open(path + ".other", "w") as file:
            file.write("other")
    assert (client.read(path), client.read(path + ".other")) == (b"complete", b"other")
    assert local_cache.open(path).read() == b"complete"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_compressed_file_is_stored(client, path, protocol, mode):
    with fsspec.filesystem(protocol, target_protocol="ringcache").open(path, mode, compression="gzip") as file:
        file.write("new" if mode == "w" else b"new")
    assert gzip.decompress(client.read(path)) == b"new"


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_unclosed_file_is_discarded(client, local_cache, path, mode):
    with pytest.warns(RuntimeWarning, match="never closed"):
        local_cache.open(path, mode).write("partial" if mode == "w" else b"partial")
    assert (client.read(path), local_cache.open(path).read()) == (b"complete", b"complete")


def test_dropped_file_leaves_a_later_one_of_its_path(client, local_cache, path):
    file = local_cache.open(path, "wb")
    file.write(b"dropped")
    file = local_cache.open(path, "wb")
    file.write(b"new")
    file.close()
    assert client.read(path) == b"new"


@pytest.mark.parametrize("is_transaction", [False, True])
def test_failed_upload_has_no_later_effect(cluster, client, local_cache, path, is_transaction):
    transaction = local_cache.transaction if is_transaction else contextlib.nullcontext()
    denial = cluster.deny_requests("PutObject", path)
    with denial, pytest.raises(PermissionError), transaction, local_cache.open(path, "wb") as file:
        file.write(b"denied")
    assert local_cache.open(path).read() == b"complete"
    with local_cache.open(path, "wb") as file:
        file.write(b"new")
    assert client.read(path) == b"new"


@pytest.mark.parametrize("is_dropped", [False, True])
def test_transaction_uploads_no_open_file(client, local_cache, path, is_dropped):
    local_cache.start_transaction()
    file = local_cache.open(path, "w")
    file.write("buffered")
    if is_dropped:
        del file
    with pytest.raises(ValueError, match="still open"):
        local_cache.end_transaction()
    assert client.read(path) == b"complete"


def test_transaction_keeps_its_writes_around_a_failed_append(client, local_cache, path):
    with local_cache.transaction:
        local_cache.pipe(path, b"header;")
        with contextlib.suppress(KeyError), local_cache.open(path, "ab") as file:
            file.write(b"partial")
            raise KeyError
        with local_cache.open(path, "ab") as file:
            file.write(b"row")
        assert (client.read(path), local_cache.open(path).read()) == (b"complete", b"header;row")
    assert (client.read(path), local_cache.open(path).read()) == (b"header;row", b"header;row")
    assert len(set(os.listdir(local_cache.storage[-1])) - {"cache"}) == 1  # `cache` is the index of filecache::.


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize(("error", "expected"), [(None, b"new"), (KeyError, b"complete")])
def test_transaction_stores_only_after_a_success(client, path, protocol, error, expected):
    file_system = fsspec.filesystem(protocol, target_protocol="ringcache")
    with contextlib.suppress(KeyError), file_system.transaction:
        file_system.pipe(path, b"new")
        if error:
            raise error
    assert (client.read(path), file_system.open(path).read()) == (expected, expected)


def test_writers_of_one_path_are_apart(client, local_cache, path):
    first, second = local_cache.open(path, "wb"), local_cache.open(path, "wb")
    first.write(b"first")
    second.write(b"second" * 10_000)
    first.close()
    second.discard()
    assert (client.read(path), local_cache.open(path).read()) == (b"first", b"first")


def test_cleanup_above_a_directory_file_system_leaves_the_object(client, directory, path):
    file_system, _ = fsspec.core.url_to_fs("simplecache::dir://::ringcache://" + directory)
    with file_system.open("file", "ab") as file:
        file.write(b"!")
    with contextlib.suppress(KeyError), file_system.open("file", "wb") as file, contextlib.closing(file):
        file.write(b"partial")
        raise KeyError
    assert client.read(path) == b"complete!"


def test_failed_local_write_leaves_the_object(client, local_cache, path):
    file = local_cache.open(path, "w")
    file.write("x" * 7000)
    with open("/dev/full", "wb") as full_device:
        os.dup2(full_device.fileno(), file.fileno())
    with pytest.raises(OSError, match="No space left"):
        file.close()
    assert client.read(path) == b"complete"


def test_exclusive_write_replaces_no_object(client, local_cache, path):
    with pytest.raises(FileExistsError):
        local_cache.open(path, "xb")
    file = local_cache.open(path + ".new", "xb")
    client.write(path + ".new", b"first")
    with pytest.raises(FileExistsError):
        file.close()
    with local_cache.open(path + ".other", "xb") as file:
        file.write(b"other")
    assert client.read_batch([path, path + ".new", path + ".other"]) == [b"complete", b"first", b"other"]


def test_failed_refresh_is_not_cached(cluster, client, path, tmp_path):
    file_system = fsspec.filesystem("filecache", target_protocol="ringcache", check_files=True)
    file_system.open(path).close()
    cluster.write_to_store(path, data := b"x" * (20 << 20))
    client.sync(path)
    client.stat(path)
    with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
        file_system.open(path)
    assert len(file_system.open(path).read()) == len(data)
    (tmp_path / "kept").write_bytes(b"kept")
    with pytest.raises(FileNotFoundError):
        file_system.get([path + ".absent"], [str(tmp_path / "kept")])
    assert (tmp_path / "kept").read_bytes() == b"kept"


def test_open_files_uploads_no_unflushed_file(file_system, path, monkeypatch):
    def record_commit(writer):
        sizes.append(writer.tell())
        commit(writer)

    sizes, commit = [], ringcache.FileWriter.commit
    monkeypatch.setattr(ringcache.FileWriter, "commit", record_commit)
    with fsspec.open_files(["simplecache::ringcache://" + path], "wb") as files:
        files[0].write(b"new")
    assert (set(sizes), file_system.cat_file(path)) == ({3}, b"new")


def test_local_file_keeps_its_features(client, local_cache, path):
    with local_cache.open(path, "ab") as file:
        file.write(b" and appended")
    with local_cache.open(path, "r+b") as file:
        file.write(file.read(1).upper())
    assert client.read(path) == b"cCmplete and appended"
    file = local_cache.open(path, "wb")
    file.write(b"first ")
    pickled = pickle.dumps(file)
    del file
    with pickle.loads(pickled) as file:
        file.write(b"second")
    assert client.read(path) == b"first second"


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_pandas_round_trip(path, file_format):
    url, frame = f"ringcache://{path}", pandas.DataFrame({"value": range(50_000)})
    getattr(frame, f"to_{file_format}")("simplecache::" + url, index=False)
    pandas.testing.assert_frame_equal(getattr(pandas, f"read_{file_format}")(url), frame)


def test_other_file_systems_keep_their_classes(local_cache):
    with contextlib.closing(fsspec.filesystem("simplecache", target_protocol="memory").open("/file", "wb")) as file:
        assert type(file) is LocalTempFile


def test_failed_download_is_not_cached(cluster, client, local_cache, path):
    cluster.write_to_store(path, data := b"x" * (20 << 20))
    client.sync(path)
    client.stat(path)
    with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
        local_cache.open(path)
    assert len(local_cache.open(path).read()) == len(data)


def test_append_through_open_files_keeps_the_object(client, path):
    with fsspec.open_files([f"simplecache::ringcache://{path}{suffix}" for suffix in ("", ".new")], "ab") as files:
        for file in files:
            file.write(b"!")
    assert (client.read(path), client.read(path + ".new")) == (b"complete!", b"!")


def write_file(file_system, path, mode, data):
    with file_system.open(path, mode) as file:
        file.write(data)


def test_transaction_stores_an_update(client, local_cache, path):
    with local_cache.transaction:
        write_file(local_cache, path, "r+b", b"C")
        with local_cache.open(path + ".now", "wb", autocommit=True) as file:
            file.write(b"now")
        assert client.read_batch([path, path + ".now"]) == [b"complete", b"now"]
    assert client.read(path) == b"Complete"


def test_append_ignores_a_partial_local_copy(client, local_cache, path):
    with local_cache.open(path) as file:
        os.truncate(file.name, 1)
    write_file(local_cache, path, "ab", b"!")
    assert (client.read(path), local_cache.cat_file(path)) == (b"complete!", b"complete!")


def test_exclusive_write_of_a_transaction_replaces_no_object(client, local_cache, path):
    local_cache.start_transaction()
    write_file(local_cache, path + ".new", "xb", b"second")
    write_file(local_cache, path + ".new", "ab", b"!")
    client.write(path + ".new", b"first")
    with pytest.raises(FileExistsError):
        local_cache.end_transaction()
    with pytest.raises(FileExistsError):
        local_cache.pipe_file(path, b"second", mode="create")
    assert client.read_batch([path, path + ".new"]) == [b"complete", b"first"]


def test_exclusive_open_files(client, local_cache, path):
    url = f"{local_cache.protocol}::ringcache://{path}"
    with fsspec.open_files([url + ".new"], "xb") as files:
        files[0].write(b"new")
    with pytest.raises(FileExistsError), fsspec.open_files([url + ".other"], "xb"):
        client.write(path + ".other", b"first")
    assert client.read_batch([path + ".new", path + ".other"]) == [b"new", b"first"]


def test_exit_in_open_files_has_an_error_status(local_cache, path):
    open_files = fsspec.open_files([f"{local_cache.protocol}::ringcache://{path}"], "wb")
    with pytest.raises(SystemExit, match="is not stored"), open_files:
        sys.exit(0)


@pytest.mark.parametrize("method", ["touch", "write_text", "write_bytes", "put", "put_file"])
def test_every_write_is_part_of_the_transaction(client, local_cache, directory, tmp_path, method):
    (source := tmp_path / "source").touch()
    marker = f"{directory}/_SUCCESS"
    arguments = {"touch": [marker], "write_text": [marker, ""], "write_bytes": [marker, b""]}
    with local_cache.transaction:
        getattr(local_cache, method)(*arguments.get(method, [str(source), marker]))
        assert (list(client.list_entries(directory + "/")), local_cache.ls(directory, detail=False)) == ([], [marker])
    assert client.read(marker) == b""


def test_appends_of_a_transaction_keep_one_file(client, local_cache, path):
    with local_cache.transaction:
        for _ in range(3):
            write_file(local_cache, path + ".new", "ab", b"row")
        assert (local_cache.info(path + ".new")["size"], len(os.listdir(local_cache.storage[-1]))) == (9, 1)
    assert client.read(path + ".new") == b"row" * 3


def test_transaction_fails_if_a_discard_loses_an_earlier_write(client, local_cache, path):
    local_cache.start_transaction()
    local_cache.pipe(path, b"first")
    with local_cache.open(path, "wb") as file:
        file.write(b"second")
    file.discard()
    with pytest.raises(ValueError, match="replaced an earlier write"):
        local_cache.end_transaction()
    assert client.read(path) == b"complete"


def test_failed_decompressed_download_is_not_cached(cluster, client, local_cache, path):
    file_system = fsspec.filesystem(local_cache.protocol, target_protocol="ringcache", compression="gzip")
    cluster.write_to_store(path, gzip.compress(data := b"x" * (20 << 20), 0))
    client.sync(path)
    client.stat(path)
    with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
        file_system.open(path)
    assert len(file_system.open(path).read()) == len(data)


def test_close_keeps_the_write_of_a_pickled_copy(client, local_cache, path):
    with local_cache.open(path, "wb") as file:
        file.write(b"header;")
        with pickle.loads(pickle.dumps(file)) as unpickled:
            unpickled.write(b"row")
    assert (client.read(path), local_cache.cat_file(path)) == (b"header;row", b"header;row")


def test_archive_writers_can_seek(client, local_cache, path):
    with local_cache.open(path, "wb") as file:
        assert isinstance(file, io.IOBase)
        numpy.savez(file, first=numpy.arange(3))
    with local_cache.open(path, "r+b") as file, zipfile.ZipFile(file, "a") as archive:
        archive.writestr("second", b"2")
    assert zipfile.ZipFile(io.BytesIO(client.read(path))).namelist() == ["first.npy", "second"]


def test_transaction_reads_its_writes_with_forwarded_methods(client, local_cache, directory, path, tmp_path):
    local_cache.cat_file(path)
    client.write(path, b"header;")  # The local copy is outdated now.
    with local_cache.transaction:
        for row in "abc":
            local_cache.write_text(path, local_cache.read_text(path) + row)
        local_cache.get(path, str(tmp_path / "copy"))
        assert (local_cache.read_bytes(path), (tmp_path / "copy").read_bytes()) == (b"header;abc", b"header;abc")
        assert (local_cache.size(path), local_cache.sizes([path])) == (10, [10])
        assert [(info["name"], info["size"]) for info in local_cache.ls(directory)] == [(path, 10)]
    assert client.read(path) == b"header;abc"


def test_glob_of_a_transaction_has_its_new_files(local_cache, directory):
    with local_cache.transaction:
        local_cache.touch(directory + "/new")
        assert local_cache.glob(directory + "/*") == [directory + "/new"]


def test_append_after_a_cleared_cache_keeps_the_object(client, local_cache, path):
    local_cache.start_transaction()
    write_file(local_cache, path, "ab", b"first")
    local_cache.clear_cache()
    with pytest.raises(FileNotFoundError):
        write_file(local_cache, path, "ab", b"second")
    with pytest.raises(FileNotFoundError):
        local_cache.end_transaction()
    assert client.read(path) == b"complete"


def test_write_leaves_no_cached_copy(local_cache, path):
    local_cache.write_text(path, "first")
    local_cache.write_text(path + ".tmp", "second")
    local_cache.mv(path + ".tmp", path)
    assert local_cache.cat_file(path) == b"second"
    with pytest.raises(FileNotFoundError):
        local_cache.cat_file(path + ".tmp")


def test_put_of_a_transaction_refuses_two_sources_of_one_destination(local_cache, directory, tmp_path):
    sources = [tmp_path / name / "part" for name in "ab"]
    for source in sources:
        source.parent.mkdir()
        source.touch()
    with local_cache.transaction, pytest.raises(OSError, match="destination"):
        local_cache.put(list(map(str, sources)), directory + "/")
    assert local_cache.fs.find(directory) == []


def test_exclusive_put_of_a_transaction_replaces_no_object(client, local_cache, path, tmp_path):
    (source := tmp_path / "source").write_bytes(b"second")
    with local_cache.transaction:
        local_cache.put(str(source), path + ".other", mode="create")
    local_cache.start_transaction()
    local_cache.put_file(str(source), path + ".new", mode="create")
    client.write(path + ".new", b"first")
    with pytest.raises(FileExistsError):
        local_cache.end_transaction()
    assert client.read_batch([path + ".new", path + ".other"]) == [b"first", b"second"]


@pytest.mark.parametrize("has_directory_file_system", [False, True])
def test_transaction_stores_a_marker_after_an_exclusive_file(cluster, client, directory, has_directory_file_system):
    chain = "simplecache::dir://::" if has_directory_file_system else "simplecache::"
    file_system, _ = fsspec.core.url_to_fs(f"{chain}ringcache://{directory}")
    prefix = "" if has_directory_file_system else directory + "/"
    file_system.start_transaction()
    write_file(file_system, prefix + "part", "xb", b"header;")
    file_system.touch(prefix + "_SUCCESS")
    write_file(file_system, prefix + "part", "ab", b"row")
    with cluster.deny_requests("PutObject", directory + "/part"), pytest.raises(PermissionError):
        file_system.end_transaction()
    assert list(client.list_entries(directory + "/")) == []


@pytest.mark.parametrize("is_transaction", [False, True])
@pytest.mark.parametrize("versions", [("1", "2", "10"), ("08", "09", "0a")])
def test_put_stores_markers_in_order(cluster, local_cache, directory, tmp_path, versions, is_transaction):
    for name in ["part", *(f"{version}.done" for version in versions)]:
        (tmp_path / name).touch()
    transaction = local_cache.transaction if is_transaction else contextlib.nullcontext()
    denial = cluster.deny_requests("PutObject", f"{directory}/{versions[1]}.done")
    with denial, pytest.raises(PermissionError), transaction:
        local_cache.put(f"{tmp_path}/", directory + "/", recursive=True)
    assert local_cache.fs.find(directory) == [f"{directory}/{versions[0]}.done", f"{directory}/part"]


@pytest.mark.parametrize("chain", ["", "dir://::", "simplecache::", "filecache::", "simplecache::dir://::"])
@pytest.mark.parametrize(("denied_name", "expected"), [("part", []), ("_DONE", [b"part"])])
def test_open_files_stores_a_marker_last(cluster, file_system, directory, chain, denied_name, expected):
    target, _ = fsspec.core.url_to_fs(f"{chain}ringcache://{directory}")
    prefix = "" if "dir" in chain else directory + "/"
    members = [fsspec.core.OpenFile(target, prefix + name, "w") for name in ("_DONE", "part")]
    open_files = fsspec.core.OpenFiles(members, mode="w", fs=target)
    denial = cluster.deny_requests("PutObject", f"{directory}/{denied_name}")
    with denial, pytest.raises(PermissionError), open_files as files:
        files[1].write("part")
    assert list(map(file_system.cat_file, file_system.find(directory))) == expected
    assert open_files == members


@pytest.mark.parametrize("chain", ["", "simplecache::"])
def test_open_files_stores_a_marker_that_the_block_closes(client, directory, chain):
    with fsspec.open_files([f"{chain}ringcache://{directory}/{name}" for name in ("_DONE", "part")], "wb") as files:
        files[0].close()
        assert client.read(directory + "/_DONE") == b""
        files[1].write(b"part")
    assert client.read(directory + "/part") == b"part"


def test_failed_writelines_leaves_the_object(client, local_cache, path):
    file = local_cache.open(path, "wb")
    with open(file.name, "wb") as local_file, open("/dev/full", "wb") as full_device:
        os.dup2(full_device.fileno(), file.fileno())
        with pytest.raises(OSError, match="No space left"):
            file.writelines([b"x" * (1 << 20)])
        if not file.fh.closed:  # The disk has free space again.
            os.dup2(local_file.fileno(), file.fileno())
    with pytest.raises(OSError, match="No space left"):
        file.close()
    assert client.read(path) == b"complete"


def test_put_orders_hexadecimal_markers_beside_a_longer_name(cluster, file_system, directory, tmp_path):
    for name in ("09.done", "0a.done", "summary.done"):
        (tmp_path / name).touch()
    with cluster.deny_requests("PutObject", directory + "/09.done"), pytest.raises(PermissionError):
        file_system.put(f"{tmp_path}/", directory + "/", recursive=True)
    assert file_system.find(directory) == []


def test_exclusive_put_outside_a_transaction_replaces_no_object(client, local_cache, path, tmp_path):
    class CompetingCallback(fsspec.Callback):
        def set_size(self, _size):
            client.write(path + ".new", b"first")

    (source := tmp_path / "source").write_bytes(b"second")
    local_cache.put(str(source), path + ".other", mode="create")
    with pytest.raises(FileExistsError):
        local_cache.put_file(str(source), path + ".new", CompetingCallback(), mode="create")
    assert client.read_batch([path + ".new", path + ".other"]) == [b"first", b"second"]


def test_append_keeps_an_earlier_direct_write(cluster, client, local_cache, path):
    client.read(path)
    cluster.write_to_store(path, b"direct")
    write_file(local_cache, path, "ab", b"!")
    assert client.read(path) == b"direct!"


@pytest.mark.parametrize("is_transaction", [False, True])
@pytest.mark.parametrize(
    ("suffix", "mode", "error"),
    [
        ("", "ab", ringcache.VersionChangedError),
        ("", "r+b", ringcache.VersionChangedError),
        (".new", "ab", FileExistsError),
    ],
)
def test_update_replaces_no_later_write(client, local_cache, path, suffix, mode, error, is_transaction):
    def update_file():
        with local_cache.transaction if is_transaction else contextlib.nullcontext():
            with local_cache.open(path + suffix, mode):
                client.write(path + suffix, b"later")
            write_file(local_cache, path + suffix, "ab", b"!")

    with pytest.raises(error):
        update_file()
    assert client.read(path + suffix) == b"later"


def test_appends_to_a_multipart_object(client, local_cache, path):
    client.write(path, data := b"x" * (20 << 20))
    for _ in range(2):
        write_file(local_cache, path, "ab", b"!")
    assert client.read(path) == data + b"!!"


@pytest.mark.parametrize("mode", ["ab", "r+b"])
def test_decompressing_cache_refuses_an_update(client, local_cache, path, mode):
    file_system = fsspec.filesystem(local_cache.protocol, target_protocol="ringcache", compression="infer")
    client.write(path + ".gz", data := gzip.compress(b"first"))
    with pytest.raises(ValueError, match="decompresses"):
        write_file(file_system, path + ".gz", mode, b"second")
    write_file(file_system, path, "ab", b"!")
    assert client.read_batch([path + ".gz", path]) == [data, b"complete!"]
