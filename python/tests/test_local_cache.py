"""simplecache:: and filecache:: above the file system. They read, and refuse every change."""

import errno
import gzip
import inspect
import os
import pathlib
import pickle
import shutil
import unittest.mock

import fsspec
import pandas
import pytest
from fsspec.implementations.cached import LocalTempFile

import ringcache
from ringcache.fsspec import RingcacheFileSystem

CACHE_PROTOCOLS = ["simplecache", "filecache"]
REMEDY = r"remove '\w+cache::' from the URL"


@pytest.fixture(params=[*CACHE_PROTOCOLS, "simplecache::dir", "filecache::simplecache"])
def cache(request, tmp_path):
    file_system = fsspec.filesystem("ringcache")
    for protocol in reversed(request.param.split("::")):
        options = {"path": "sample"} if protocol == "dir" else {"cache_storage": str(tmp_path / protocol)}
        file_system = fsspec.filesystem(protocol, fs=file_system, skip_instance_cache=True, **options)
    return file_system


@pytest.fixture
def root(cache, client, directory):
    """A directory with the files `a` and `b`, as `cache` names it."""
    for name in "ab":
        client.write(f"{directory}/{name}", name.encode())
    return directory.removeprefix("sample/") if cache.fs.protocol == "dir" else directory


def create_cache(protocol, **options):
    return fsspec.filesystem(protocol, target_protocol="ringcache", skip_instance_cache=True, **options)


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_unchanged(cluster, cache, directory, root):
    stored = cluster.store.list_objects_v2(Bucket="sample", Prefix=directory.removeprefix("sample/"))["Contents"]
    assert [cluster.read_from_store("sample/" + entry["Key"]) for entry in stored] == [b"a", b"b"]
    assert [cache.cat_file(f"{root}/{name}") for name in "ab"] == [b"a", b"b"]


# The arguments of each method that changes objects. A name stands for that file of `root`.
MUTATIONS = {
    **dict.fromkeys(["copy", "cp", "cp_file", "move", "mv", "rename"], ("b", "a")),
    **dict.fromkeys(["delete", "rm", "rm_file", "touch"], ("a",)),
    **dict.fromkeys(["put", "put_file", "upload"], (__file__, "a")),
    **dict.fromkeys(["pipe", "pipe_file", "write_bytes"], ("a", b"new")),
    "write_text": ("a", "new"),
    "start_transaction": (),
}
# Making or removing a directory changes no object. `open` and `get_mapper` have their own tests.
OTHER_METHODS = """
    cat cat_file cat_ranges checksum created disk_usage download du end_transaction exists expand_path find get get_file
    get_mapper glob head info invalidate_cache isdir isfile lexists listdir ls makedir makedirs mkdir mkdirs modified
    open read_block read_bytes read_text rmdir sign size sizes stat tail to_dict to_json tree ukey unstrip_protocol walk
    from_dict from_json
""".split()  # noqa: SIM905


def test_every_method_is_classified():
    """A local cache forwards an unknown method to its target, so a new one that changes objects needs a refusal."""
    names = {name for name, _ in inspect.getmembers(RingcacheFileSystem, inspect.isfunction) if name[0] != "_"}
    assert names - {*MUTATIONS, *OTHER_METHODS} == set()


def test_mutating_methods_are_refused(cluster, cache, directory, root):
    assert_unchanged(cluster, cache, directory, root)
    for name, arguments in MUTATIONS.items():
        with pytest.raises(ringcache.RingcacheError, match=REMEDY) as raised:
            getattr(cache, name)(*(f"{root}/{value}" if value in ("a", "b") else value for value in arguments))
        assert raised.value.errno == errno.EROFS
    assert_unchanged(cluster, cache, directory, root)


def test_opening_for_writing_is_refused(cluster, cache, directory, root):
    for mode in ("wb", "w", "xb", "ab", "a", "r+b", "r+", "w+b"):
        with pytest.raises(ringcache.RingcacheError, match=REMEDY):
            cache.open(root + "/a", mode)
        open_file = fsspec.core.OpenFile(cache, root + "/a", mode)
        for block in (pickle.loads(pickle.dumps(open_file)), fsspec.core.OpenFiles([open_file], mode=mode, fs=cache)):
            with pytest.raises(ringcache.RingcacheError, match=REMEDY), block:
                pass
    assert_unchanged(cluster, cache, directory, root)


def test_changes_through_a_mapper_or_an_outer_layer_are_refused(cluster, cache, directory, root):
    mapper, outer = cache.get_mapper(root), fsspec.filesystem("dir", path=root, fs=cache, skip_instance_cache=True)
    deletions = (mapper.clear, lambda: mapper.pop("a"), lambda: mapper.delitems(["a"]))
    for change in (*deletions, lambda: mapper.update(a=b"new"), lambda: outer.mv("a", "b")):
        with pytest.raises(ringcache.RingcacheError, match=REMEDY):
            change()
    assert_unchanged(cluster, cache, directory, root)


@pytest.mark.parametrize("cache", ["filecache::simplecache"], indirect=True)
def test_transaction_of_each_nested_cache_is_refused(cache):
    for layer in (cache, cache.fs):
        with pytest.raises(ringcache.RingcacheError, match=REMEDY), layer.transaction:
            pass


@pytest.mark.parametrize("protocol", CACHE_PROTOCOLS)
def test_change_of_a_copy_in_a_read_only_directory_is_refused(client, directory, tmp_path, protocol):
    storage, path = [str(tmp_path / name) for name in ("first", "last")], directory + "/a"
    client.write(path, b"old")
    create_cache(protocol, cache_storage=storage[0]).cat_file(path)
    cache = create_cache(protocol, cache_storage=storage)
    with pytest.raises(ringcache.RingcacheError, match=REMEDY):
        cache.pipe(path, b"new")
    assert (cache.cat_file(path), client.read(path)) == (b"old", b"old")


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_pandas_reads_through_the_cache_and_writes_without_it(directory, file_format):
    url, frame = f"ringcache://{directory}/table", pandas.DataFrame({"value": range(50_000)})
    with pytest.raises(OSError, match=REMEDY):
        getattr(frame, f"to_{file_format}")("simplecache::" + url, index=False)
    getattr(frame, f"to_{file_format}")(url, index=False)
    pandas.testing.assert_frame_equal(getattr(pandas, f"read_{file_format}")("simplecache::" + url), frame)


def test_block_cache_is_refused(client, directory):
    client.write(path := directory + "/a", b"a")
    with pytest.raises(ringcache.RingcacheError, match="use filecache::"):
        create_cache("blockcache").cat_file(path)
    with pytest.raises(ringcache.RingcacheError, match=REMEDY):
        create_cache("blockcache").pipe(path, b"new")


def test_other_file_systems_keep_their_behavior():
    file = fsspec.filesystem("simplecache", target_protocol="memory").open("/file", "wb")
    assert type(file) is LocalTempFile
    file.close()


def read_open_files(cache, path):
    with fsspec.core.OpenFiles([fsspec.core.OpenFile(cache, path)], fs=cache) as files:
        return files[0].read()


@pytest.fixture(
    params=[
        pytest.param(lambda cache, path: cache.cat_file(path), id="cat_file"),
        pytest.param(lambda cache, path: cache.cat([path])[path], id="cat"),
        pytest.param(lambda cache, path: cache.cat_ranges([path], [0], [100], on_error="raise")[0], id="cat_ranges"),
        pytest.param(read_open_files, id="open_files"),
    ]
)
def read_file(request):
    return request.param


def run_during_next_download(monkeypatch, action):
    """Call `action` once, when a download has received its first bytes and has yet to write them."""
    actions, read = [action], ringcache.FileReader.read

    def read_and_run(file, *arguments):
        data = read(file, *arguments)
        if actions:
            actions.pop()()
        return data

    monkeypatch.setattr(ringcache.FileReader, "read", read_and_run)


def test_copy_is_reused(cache, root, read_file, monkeypatch):
    assert read_file(cache, root + "/a") == b"a"
    run_during_next_download(monkeypatch, lambda: pytest.fail("the file was downloaded again"))
    assert read_file(cache, root + "/a") == b"a"


def test_copy_follows_writes_and_deletes(client, cache, directory, root, read_file):
    assert read_file(cache, root + "/a") == b"a"
    client.write(directory + "/a", b"b")
    assert read_file(cache, root + "/a") == b"b"
    client.delete(directory + "/a")
    with pytest.raises(FileNotFoundError):
        read_file(cache, root + "/a")


@pytest.mark.parametrize("protocol", CACHE_PROTOCOLS)
def test_outdated_copy_in_a_read_only_directory_is_downloaded_once(client, directory, tmp_path, monkeypatch, protocol):
    storage, path = [str(tmp_path / name) for name in ("first", "last")], directory + "/a"
    client.write(path, b"old")
    create_cache(protocol, cache_storage=storage[0]).cat_file(path)
    client.write(path, b"new")
    cache = create_cache(protocol, cache_storage=storage)
    assert cache.cat_file(path) == b"new"
    run_during_next_download(monkeypatch, lambda: pytest.fail("the file was downloaded again"))
    assert cache.cat_file(path) == b"new"


def test_removed_cache_directory_is_no_absent_object(cache, root, tmp_path, monkeypatch):
    run_during_next_download(monkeypatch, lambda: [shutil.rmtree(child) for child in tmp_path.iterdir()])
    with pytest.raises(ringcache.RingcacheError, match="local operation"):
        cache.cat_file(root + "/a")


def test_copy_whose_write_back_fails_is_not_kept(cache, root, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(os, "fdatasync", unittest.mock.Mock(side_effect=OSError(errno.EIO, "write-back has failed")))
        with pytest.raises(OSError, match="write-back"):
            cache.cat_file(root + "/a")
    assert not cache._check_file(root + "/a")


def test_reads_that_need_the_size_of_a_copy(client, cache, directory, root):
    """zarr reads the index of a shard with a negative offset."""
    client.write(directory + "/shard", b"chunk,index")
    assert cache.cat_file(root + "/shard", -5) == b"index"
    assert cache.cat_ranges([root + "/shard"], [0], [-6]) == [b"chunk"]
    assert cache.read_block(root + "/shard", 1, 2) == b"hu"


def test_open_local_returns_a_complete_copy(client, directory, tmp_path):
    client.write(directory + "/a", b"a")
    name = fsspec.open_local(f"simplecache::ringcache://{directory}/a", simplecache={"cache_storage": str(tmp_path)})
    assert set(os.listdir(tmp_path)) == {os.path.basename(name), ".ringcache-versions"}
    assert pathlib.Path(name).read_bytes() == b"a"


def test_reader_gets_no_unfinished_download(cache, root, monkeypatch, read_file):
    results = []
    run_during_next_download(monkeypatch, lambda: results.append(cache.cat_file(root + "/a")))
    assert (read_file(cache, root + "/a"), results) == (b"a", [b"a"])


@pytest.mark.parametrize("protocol", CACHE_PROTOCOLS)
def test_every_read_decompresses(client, directory, monkeypatch, protocol, read_file):
    client.write(path := directory + "/a.gz", gzip.compress(b"text"))
    cache, results = create_cache(protocol, compression="infer"), []
    run_during_next_download(monkeypatch, lambda: results.append(cache.cat_file(path)))
    assert (read_file(cache, path), results) == (b"text", [b"text"])


@pytest.mark.parametrize("protocol", CACHE_PROTOCOLS)
def test_overtaken_download_is_never_served(client, directory, monkeypatch, protocol):
    def replace_and_read(*names):
        monkeypatch.undo()
        os.replace(*names)
        results.append(cache.cat_file(path))

    def write_object():
        with pytest.raises(ringcache.RingcacheError, match=REMEDY):
            cache.put(__file__, path)
        client.write(path, b"new")
        monkeypatch.setattr(os, "replace", replace_and_read)

    cache, path, results = create_cache(protocol), directory + "/a", []
    client.write(path, b"old")
    run_during_next_download(monkeypatch, write_object)
    assert (cache.cat_file(path), results) == (b"new", [b"new"])


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("protocol", CACHE_PROTOCOLS)
def test_failed_download_is_not_cached(cluster, client, directory, protocol, compression):
    cache, path, data = create_cache(protocol, compression=compression), directory + "/a", b"x" * (20 << 20)
    cluster.write_to_store(path, gzip.compress(data, 0) if compression else data)
    client.sync(path)
    client.stat(path)
    with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
        cache.open(path)
    assert len(cache.cat_file(path)) == len(data)


def test_failed_refresh_validates_no_old_copy(cluster, client, directory):
    cache, paths = create_cache("filecache", check_files=True), [f"{directory}/{name}" for name in "ab"]
    cache.fs.pipe(dict.fromkeys(paths, b"old"))
    cache.cat(paths)
    contents = dict(zip(paths, [b"x" * (20 << 20), b"new"], strict=True))
    for path, data in contents.items():
        cluster.write_to_store(path, data)
        client.sync(path)
        client.stat(path)
    with cluster.deny_requests("GetObject", paths[0]), pytest.raises(PermissionError):
        cache.cat(paths)
    assert [len(cache.cat_file(path)) for path in paths] == list(map(len, contents.values()))


@pytest.mark.parametrize("protocol", CACHE_PROTOCOLS)
def test_copy_that_its_record_does_not_describe_is_replaced(client, directory, tmp_path, protocol, read_file):
    """Another process has replaced the copy and not yet its record, and then an earlier release has left no record."""
    cache, path = create_cache(protocol, cache_storage=str(tmp_path)), directory + "/a"
    client.write(path, b"new")
    with cache.open(path) as file:
        (tmp_path / "other").write_bytes(b"old")
        os.replace(tmp_path / "other", file.name)
    assert read_file(cache, path) == b"new"
    pathlib.Path(file.name).write_bytes(b"old")
    shutil.rmtree(tmp_path / ".ringcache-versions")
    assert read_file(cache, path) == b"new"


@pytest.mark.parametrize("method", ["exists", "lexists", "isfile", "isdir"])
def test_failed_request_is_no_absence(cache, root, monkeypatch, method):
    def fail_stat(*_):
        raise TimeoutError

    results = [getattr(cache, method)(root + name) for name in ("", "/a", "/absent")]
    assert results == [method != "isfile", method != "isdir", False]
    monkeypatch.setattr(ringcache.Client, "stat", fail_stat)
    with pytest.raises(TimeoutError):
        getattr(cache, method)(root + "/a")


@pytest.mark.parametrize("method", ["get", "download"])
@pytest.mark.parametrize("cache", [*CACHE_PROTOCOLS, "filecache::simplecache"], indirect=True)
def test_get_of_a_tree_is_complete(cluster, file_system, cache, root, tmp_path, method):
    (output := tmp_path / "output").mkdir()
    file_system.find(root)
    cluster.write_to_store(root + "/new/c", b"direct")
    getattr(cache, method)(root + "/", str(output), recursive=True)
    assert read_tree(output) == {"a": b"a", "b": b"b", "new/c": b"direct"}


def test_get_of_named_files_checks_its_pairs(client, cache, directory, root, tmp_path):
    (output := tmp_path / "output").mkdir()
    client.write(directory + "/new/a", b"")
    with pytest.raises(OSError, match="same destination"):
        cache.get([root + "/a", root + "/new/a"], f"{output}/")
    assert read_tree(output) == {}
    cache.get((root + "/a", root + "/b"), f"{output}/")
    assert read_tree(output) == {"a": b"a", "b": b"b"}


@pytest.mark.parametrize("cache", ["simplecache::dir", "filecache::simplecache::dir"], indirect=True)
def test_listed_get_above_a_directory_file_system_is_refused(cache, directory, tmp_path):
    root = directory.removeprefix("sample/")
    for source, recursive in ((root + "/", True), (root + "/*", False), ([root + "/*"], False)):
        with pytest.raises(ringcache.RingcacheError, match="with the full path"):
            cache.get(source, str(tmp_path / "output"), recursive=recursive)
    assert not (tmp_path / "output").exists()
