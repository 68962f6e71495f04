"""Reads and listings under simplecache:: and filecache::, after changes through the same file system."""

import contextlib
import gzip
import itertools
import os
import pathlib
import pickle
import threading
import time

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


def test_failed_cat_validates_no_old_copy(cluster, client, directory):
    cache = fsspec.filesystem("filecache", target_protocol="ringcache", check_files=True)
    paths = [f"{directory}/{name}" for name in "ab"]
    cache.pipe(dict.fromkeys(paths, b"old"))
    cache.cat(paths)
    for path in paths:
        cluster.write_to_store(path, b"x" * (20 << 20) if path == paths[0] else b"new")
        client.sync(path)
        client.stat(path)
    with cluster.deny_requests("GetObject", paths[0]), pytest.raises(PermissionError):
        cache.cat(paths)
    assert cache.cat_file(paths[1]) == b"new"


@pytest.mark.parametrize("method", ["exists", "lexists", "isfile", "isdir"])
@pytest.mark.parametrize("is_transaction", [False, True])
def test_failed_request_is_no_absence(cache, root, monkeypatch, method, is_transaction):
    def fail_stat(*_):
        raise TimeoutError

    with cache.transaction if is_transaction else contextlib.nullcontext():
        results = [getattr(cache, method)(root + name) for name in ("", "/a", "/absent")]
        assert results == [method != "isfile", method != "isdir", False]
        monkeypatch.setattr(ringcache.Client, "stat", fail_stat)
        with pytest.raises(TimeoutError):
            getattr(cache, method)(root + "/a")


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_tree(cache, root):
    results = [cache.glob(root + pattern) for pattern in ("/*", "/**", "/new/*/d", "/new/**/*", "/absent/*")]
    for path, maxdepth, withdirs in itertools.product([root, root + "/new", root + "/c"], [None, 1, 2], [False, True]):
        walked = [(name, sorted(directories), sorted(files)) for name, directories, files in cache.walk(path, maxdepth)]
        results += [cache.find(path, maxdepth=maxdepth, withdirs=withdirs), sorted(walked)]
    names = sorted(cache.listdir(root, detail=False))
    return [*results, names, cache.du(root), cache.disk_usage(root), cache.stat(root + "/a")["size"]]


# fsspec forwards no `find` through two local caches.
@pytest.mark.parametrize("create_cache", ["simplecache", "filecache", "simplecache::dir"], indirect=True)
def test_listings_of_a_transaction_equal_those_after_it(cache, root):
    with cache.transaction:
        cache.pipe({f"{root}/{name}": b"new" for name in ("a", "c", "new/c", "new/inner/d")})
        listings = list_tree(cache, root)
        assert cache.cat([root + "/new/**/d"]) == {root + "/new/inner/d": b"new"}
    assert listings == list_tree(cache, root)
    assert listings[0] == [f"{root}/{name}" for name in ("a", "b", "c", "new")]


def test_tree_of_a_transaction_has_no_open_file(cache, root):
    with cache.transaction, cache.open(root + "/log", "wb"):
        cache.touch(root + "/c")
        assert cache.find(root) == [f"{root}/{name}" for name in "abc"]
        assert list(cache.walk(root)) == [(root, [], ["a", "b", "c"])]


@pytest.mark.parametrize("method", ["get", "download"])
@pytest.mark.parametrize("is_transaction", [False, True])
def test_get_of_a_tree_is_complete(cluster, cache, directory, root, tmp_path, method, is_transaction):
    (output := tmp_path / "output").mkdir()
    with cache.transaction if is_transaction else contextlib.nullcontext():
        cache.pipe({root + "/a": b"new", root + "/new/c": b"c"})
        fsspec.filesystem("ringcache").find(directory)
        cluster.write_to_store(directory + "/b", b"direct")
        getattr(cache, method)(root + "/", str(output), recursive=True)
    assert read_tree(output) == {"a": b"new", "b": b"direct", "new/c": b"c"}


@pytest.mark.parametrize("is_transaction", [False, True])
def test_get_checks_and_orders_its_pairs(cluster, cache, directory, root, tmp_path, is_transaction):
    (output := tmp_path / "output").mkdir()
    cluster.write_to_store(directory + "/table/part", b"x" * (20 << 20))
    with cache.transaction if is_transaction else contextlib.nullcontext():
        cache.pipe({root + "/table/_SUCCESS": b"", root + "/new/a": b""})
        with pytest.raises(OSError, match="destination"):
            cache.get([root + "/a", root + "/new/a"], f"{output}/")
        with cluster.deny_requests("GetObject", directory + "/table/part"), pytest.raises(PermissionError):
            cache.get(root + "/table/", f"{output}/", recursive=True)
    assert read_tree(output) == {}


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize(
    "is_cached", [True, pytest.param(False, marks=pytest.mark.xfail(strict=False, reason="no copy gets a tombstone"))]
)
def test_overtaken_download_is_never_served(client, directory, source, monkeypatch, protocol, is_cached):
    def replace_and_read(*names):
        monkeypatch.undo()
        os.replace(*names)
        results.append(cache.cat_file(path))

    def write_object():
        cache.put(str(source), path)
        monkeypatch.setattr(os, "replace", replace_and_read)

    cache, path, results = fsspec.filesystem(protocol, target_protocol="ringcache"), directory + "/a", []
    client.write(path, b"old")
    if is_cached:
        cache.cat_file(path)
        cache.pipe(path, b"old")
    run_during_next_download(monkeypatch, write_object)
    cache.cat_file(path)
    assert results == [b"new"]


@pytest.mark.xfail(strict=False, reason="only the copy in the last directory expires")
def test_write_expires_the_copy_of_a_read_only_directory(client, directory, tmp_path):
    storage, path = [str(tmp_path / name) for name in ("first", "last")], directory + "/a"
    client.write(path, b"old")
    fsspec.filesystem("simplecache", target_protocol="ringcache", cache_storage=storage[0]).cat_file(path)
    cache = fsspec.filesystem("simplecache", target_protocol="ringcache", cache_storage=storage)
    cache.pipe(path, b"new")
    assert cache.cat_file(path) == b"new"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize("reader", READERS)
def test_every_read_decompresses(client, directory, protocol, reader):
    client.write(path := directory + "/a", gzip.compress(b"text"))
    cache = fsspec.filesystem(protocol, target_protocol="ringcache", compression="gzip")
    assert (READERS[reader](cache, path), cache.cat_file(path)) == (b"text", b"text")


def refresh_copy(cache, path):
    """A download that starts in the clock tick of a change is outdated at once."""
    time.sleep(0.02)
    return cache.cat_file(path)


def run_after_next_lookup(monkeypatch, action):
    """Call `action` once, between a reader's lookup of its copy and the open."""

    def run_and_open(*arguments):
        monkeypatch.undo()
        action()
        return open(*arguments)

    monkeypatch.setattr("ringcache._local_cache.open", run_and_open, raising=False)


def test_write_leaves_the_copy_to_a_concurrent_reader(create_cache, cache, root, monkeypatch):
    run_after_next_lookup(monkeypatch, lambda: create_cache().pipe(root + "/a", b"new"))
    assert [cache.cat_file(root + "/a") for _ in range(2)] == [b"a", b"new"]


def test_failed_download_leaves_the_copy_to_a_concurrent_reader(create_cache, cache, root, source, monkeypatch):
    def raise_timeout():
        raise TimeoutError

    def fail_download():
        cache.put(str(source), root + "/a")
        run_during_next_download(monkeypatch, raise_timeout)
        with pytest.raises(TimeoutError):
            create_cache().cat_file(root + "/a")

    run_after_next_lookup(monkeypatch, fail_download)
    assert [cache.cat_file(root + "/a") for _ in range(2)] == [b"a", b"new"]


def test_copy_from_after_a_change_is_reused(client, cache, directory, root):
    cache.pipe(root + "/a", b"new")
    assert refresh_copy(cache, root + "/a") == b"new"
    client.delete(directory + "/a")
    assert cache.cat_file(root + "/a") == b"new"


@pytest.mark.parametrize("is_writable", [False, True])
def test_change_expires_a_copy_beside_the_tombstone_of_another_user(cache, root, source, monkeypatch, is_writable):
    def set_times(name, times=None, *, set_own_times=os.utime, **options):
        if ".ringcache-outdated" in str(name) and (options or not is_writable):  # Only an owner can choose the time.
            raise PermissionError
        set_own_times(name, times, **options)

    cache.pipe(root + "/a", b"old")
    assert refresh_copy(cache, root + "/a") == b"old"
    monkeypatch.setattr(os, "utime", set_times)
    cache.put(str(source), root + "/a")
    assert cache.cat_file(root + "/a") == b"new"


@pytest.mark.parametrize("method", ["put", "pipe"])
def test_read_follows_a_transaction_of_the_target(cache, root, source, method):
    with fsspec.filesystem("ringcache").transaction:
        getattr(cache, method)(*((str(source), root + "/a") if method == "put" else (root + "/a", b"new")))
        assert refresh_copy(cache, root + "/a") == b"a"
    assert cache.cat_file(root + "/a") == b"new"


@pytest.mark.parametrize("is_transaction", [False, True])
def test_append_keeps_an_overlapping_append(client, cache, directory, root, is_transaction):
    def append_twice():
        with cache.open(root + "/a", "ab") as first, cache.open(root + "/a", "ab") as second:
            first.write(b"+first")
            second.write(b"+second")

    with (
        pytest.raises(ringcache.VersionChangedError),
        cache.transaction if is_transaction else contextlib.nullcontext(),
    ):
        append_twice()
    assert client.read(directory + "/a") == (b"a" if is_transaction else b"a+second")


def test_transaction_writes_a_removed_file_after_its_append(client, cache, directory, root):
    with cache.transaction:
        with cache.open(root + "/a", "ab") as file:
            file.write(b"+row")
        cache.rm(root + "/a")
        cache.pipe(root + "/a", b"new")
    assert client.read(directory + "/a") == b"new"


@pytest.mark.xfail(strict=False, reason="a pickled file is stored unconditionally")
def test_pickled_append_keeps_a_later_write(client, directory):
    client.write(path := directory + "/a", b"old")
    file = fsspec.filesystem("simplecache", target_protocol="ringcache").open(path, "ab")
    with contextlib.suppress(ringcache.VersionChangedError), pickle.loads(pickle.dumps(file)) as unpickled:
        unpickled.write(b"+row")
        client.write(path, b"new")
    assert client.read(path).startswith(b"new")


@pytest.mark.xfail(strict=False, reason="the upload has no attributes")
def test_append_keeps_the_attributes(cluster, client, directory):
    with client.create(path := directory + "/a", attributes={"x-amz-meta-owner": "test"}) as file:
        file.write(b"old")
    with fsspec.filesystem("simplecache", target_protocol="ringcache").open(path, "ab") as file:
        file.write(b"+row")
    bucket, key = path.split("/", 1)
    assert cluster.store.head_object(Bucket=bucket, Key=key)["Metadata"] == {"owner": "test"}


@pytest.mark.xfail(strict=False, reason="only the target's own get checks the listed markers")
@pytest.mark.parametrize(
    ("create_cache", "is_transaction"), [("simplecache::dir", False), ("simplecache", True)], indirect=["create_cache"]
)
def test_get_omits_a_rewritten_marker(client, cache, directory, root, tmp_path, monkeypatch, is_transaction):
    (output := tmp_path / "output").mkdir()
    client.write(directory + "/_SUCCESS", b"1")
    run_during_next_download(monkeypatch, lambda: [client.write(f"{directory}/{n}", b"2") for n in ("c", "_SUCCESS")])
    with cache.transaction if is_transaction else contextlib.nullcontext():
        cache.pipe(root + "/d", b"d")
        with contextlib.suppress(ringcache.VersionChangedError):
            cache.get(root + "/", str(output), recursive=True)
    files = read_tree(output)
    assert files.get("_SUCCESS") != b"2" or "c" in files


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize("reader", READERS)
def test_read_skips_an_expired_copy_of_an_earlier_directory(client, directory, tmp_path, protocol, reader):
    storage = [str(tmp_path / name) for name in ("first", "last")]
    changed_path, unchanged_path = directory + "/a", directory + "/b"
    first_cache = fsspec.filesystem(protocol, target_protocol="ringcache", cache_storage=storage[0])
    for path in (changed_path, unchanged_path):
        client.write(path, b"old!")
        first_cache.cat_file(path)
    first_cache.pipe(changed_path, b"text")
    cache = fsspec.filesystem(protocol, target_protocol="ringcache", cache_storage=storage)
    assert READERS[reader](cache, changed_path) == b"text"
    for path, expected in ((changed_path, b"text"), (unchanged_path, b"old!")):
        client.delete(path)  # Only a cached copy can serve the read.
        assert cache.cat_file(path) == expected


def test_transaction_refuses_a_concurrent_close_of_an_append(client, cache, directory, root, monkeypatch):
    errors = []

    def open_append(row):
        file = cache.open(root + "/a", "ab")
        file.write(row)
        return file

    def close_file(file):
        try:
            file.close()
        except ringcache.VersionChangedError as error:
            errors.append(str(error))

    def close_concurrently():
        open_append(b"+base").close()
        (previous,) = cache.transaction.files
        first, second = open_append(b"+first"), open_append(b"+second")
        thread = threading.Thread(target=close_file, args=(second,))

        def start_thread_and_discard(discard=previous.discard):
            thread.start()
            thread.join(0.2)  # The timeout expires if the second close waits for the first.
            discard()

        monkeypatch.setattr(previous, "discard", start_thread_and_discard)
        first.close()
        thread.join()

    with pytest.raises(ValueError, match="has failed earlier"), cache.transaction:
        close_concurrently()
    assert ["repeat the whole transaction" in error for error in errors] == [True]
    assert client.read(directory + "/a") == b"a"


@pytest.mark.xfail(strict=False, reason="the second append reaches the inner cache as an overwrite")
@pytest.mark.parametrize("create_cache", ["filecache::simplecache"], indirect=True)
def test_appends_in_an_inner_transaction_keep_a_later_write(client, cache, directory, root):
    with contextlib.suppress(ringcache.VersionChangedError), cache.fs.transaction:
        for row in (b"+first", b"+second"):
            with cache.open(root + "/a", "ab") as file:
                file.write(row)
        client.write(directory + "/a", b"new")
    assert client.read(directory + "/a").startswith(b"new")


@pytest.mark.xfail(strict=False, reason="the rollback does not expire the copy of the outer cache")
@pytest.mark.parametrize("create_cache", ["filecache::simplecache"], indirect=True)
def test_read_follows_the_rollback_of_an_inner_transaction(cache, root):
    with contextlib.suppress(KeyError), cache.fs.transaction:
        cache.pipe(root + "/a", b"uncommitted")
        refresh_copy(cache, root + "/a")
        raise KeyError
    assert cache.cat_file(root + "/a") == b"a"
