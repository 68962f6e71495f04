"""Reads and listings under simplecache:: and filecache::, after changes through the same file system."""

import contextlib
import gzip
import pathlib

import fsspec
import pytest

import ringcache


@pytest.fixture(params=["simplecache", "filecache", "simplecache::dir", "filecache::simplecache"])
def create_cache(request, tmp_path):
    def create_chain():
        file_system = fsspec.filesystem("ringcache")
        for protocol in reversed(request.param.split("::")):
            options = {"path": "sample"} if protocol == "dir" else {"cache_storage": str(tmp_path / protocol)}
            file_system = fsspec.filesystem(protocol, fs=file_system, skip_instance_cache=True, **options)
        return file_system

    return create_chain


@pytest.fixture
def cache(create_cache):
    return create_cache()


@pytest.fixture
def root(cache, client, directory):
    """A directory with the cached files `a` and `b`, as `cache` names it."""
    root = directory.removeprefix("sample/") if cache.fs.protocol == "dir" else directory
    for name in "ab":
        client.write(f"{directory}/{name}", name.encode())
        cache.cat_file(f"{root}/{name}")
    return root


@pytest.fixture
def source(tmp_path):
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree" / "a").write_bytes(b"new")
    return tmp_path / "tree" / "a"


def read_files(cache, root):
    contents = {}
    for name in "ab":
        with contextlib.suppress(FileNotFoundError):
            contents[name] = cache.cat_file(f"{root}/{name}")
    return contents


@pytest.mark.parametrize(
    ("methods", "expected"),
    [
        (["mv", "move", "rename"], {"a": b"b"}),
        (["copy", "cp", "cp_file"], {"a": b"b", "b": b"b"}),
        (["rm", "rm_file", "delete"], {"b": b"b"}),
        (["put", "put_file", "upload"], {"a": b"new", "b": b"b"}),
    ],
)
def test_read_follows_a_change(cache, root, source, methods, expected):
    sources = {"rm": [], "put": [str(source)]}.get(methods[0], [root + "/b"])
    for method in methods:
        cache.pipe({root + "/a": b"a", root + "/b": b"b"})
        assert read_files(cache, root) == {"a": b"a", "b": b"b"}
        getattr(cache, method)(*sources, root + "/a")
        assert read_files(cache, root) == expected, method


def test_another_instance_follows_the_changes_of_a_tree(create_cache, cache, root, source):
    cache.put(f"{source.parent}/", root + "/", recursive=True)
    assert create_cache().cat(root + "/*") == {root + "/a": b"new", root + "/b": b"b"}
    cache.rm(root, recursive=True)
    assert read_files(create_cache(), root) == {}


def test_read_follows_a_failed_put(cluster, cache, directory, root, source):
    with cluster.deny_requests("PutObject", directory + "/b"), pytest.raises(PermissionError):
        cache.put([str(source)] * 2, [root + "/a", root + "/b"])
    assert read_files(cache, root) == {"a": b"new", "b": b"b"}


def test_change_keeps_the_other_copies(client, cache, directory, root, source):
    cache.put(str(source), root + "/")
    client.delete(directory + "/b")
    assert read_files(cache, root) == {"a": b"new", "b": b"b"}


def test_local_name_outlives_the_removal_of_its_object(cache, root):
    with cache.open(root + "/a") as file:
        local_path = pathlib.Path(file.name)
    cache.rm(root + "/a")
    assert local_path.read_bytes() == b"a"


def test_ranges_of_a_url_follow_a_write(directory):
    cache, url = fsspec.filesystem("simplecache", target_protocol="ringcache"), f"ringcache://{directory}/a"
    for data in (b"old", b"new"):
        cache.pipe(url, data)
        assert cache.cat_ranges([url], [0], [3]) == [data]


def test_upload_is_part_of_the_transaction(client, cache, directory, root, source):
    with cache.transaction:
        cache.upload(str(source), root + "/a")
        assert (client.read(directory + "/a"), cache.cat_file(root + "/a")) == (b"a", b"new")
    assert client.read(directory + "/a") == b"new"


def run_during_next_download(monkeypatch, action):
    """Call `action` once, when a download has received its first bytes and has yet to write them."""
    actions, read = [action], ringcache.FileReader.read

    def read_and_run(file, *arguments):
        data = read(file, *arguments)
        if actions:
            actions.pop()()
        return data

    monkeypatch.setattr(ringcache.FileReader, "read", read_and_run)


READERS = {
    "open": lambda cache, path: cache.cat_file(path),
    "cat": lambda cache, path: cache.cat(path),
    "cat_ranges": lambda cache, path: cache.cat_ranges([path], [0], [100])[0],
}


@pytest.mark.parametrize("reader", READERS)
def test_reader_gets_no_unfinished_download(cache, root, monkeypatch, reader):
    cache.pipe(root + "/a", b"complete")
    results = []
    run_during_next_download(monkeypatch, lambda: results.append(cache.cat_file(root + "/a")))
    assert (READERS[reader](cache, root + "/a"), results) == (b"complete", [b"complete"])


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_reader_gets_no_unfinished_decompression(client, directory, monkeypatch, protocol):
    cache, path = fsspec.filesystem(protocol, target_protocol="ringcache", compression="infer"), directory + "/a.gz"
    client.write(path, gzip.compress(b"complete"))
    results = []
    run_during_next_download(monkeypatch, lambda: results.append(cache.cat_file(path)))
    assert (cache.cat_file(path), results) == (b"complete", [b"complete"])


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("method", ["put", "pipe"])
def test_read_follows_a_change_during_a_download(cache, root, source, monkeypatch, method, reader):
    arguments = (str(source), root + "/a") if method == "put" else (root + "/a", b"new")
    cache.pipe(root + "/a", b"old")
    run_during_next_download(monkeypatch, lambda: getattr(cache, method)(*arguments))
    assert READERS[reader](cache, root + "/a") in (b"old", b"new")
    assert cache.cat_file(root + "/a") == b"new"
