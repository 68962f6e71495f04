"""What `mv`, `cp` and `get` check before and while they transfer a plan's files."""

import contextlib
import functools
import os

import fsspec
import pytest
from local_cluster import list_stored_names, write_files

import ringcache


@pytest.mark.parametrize(
    ("sources", "destinations"),
    [(["cat", "CAT"], ["cat", "cat"]), (["part", "day-2/part"], ""), (["cat", "cat"], ["cat", "dog"])],
)
def test_move_keeps_a_source_that_keeps_its_name(file_system, directory, sources, destinations):
    contents = {f"{directory}/{name}": name.encode() for name in sources}
    file_system.pipe(contents)
    destinations = [f"{directory}/{name}" for name in destinations] or directory + "/"
    with pytest.raises(ringcache.RingcacheError, match="destination"):
        file_system.mv([f"{directory}/{name}" for name in sources], destinations)
    assert file_system.cat(directory, recursive=True) == contents


class CallbackBeforeFile(fsspec.Callback):
    """Calls `action` before the transfer of the source `path`."""

    def __init__(self, path, action):
        super().__init__()
        self.path, self.action = path, action

    def branched(self, source, *arguments, **options):
        if source == self.path:
            self.action()
        return super().branched(source, *arguments, **options)


def test_get_compares_a_marker_with_the_store(cluster, client, file_system, directory, tmp_path):
    def publish_directly():
        for name in names:
            cluster.write_to_store(f"{directory}/{name}", b"second run")
        client.sync(directory + "/part-2")

    names = ["part-1", "part-2", "_SUCCESS"]
    file_system.pipe({f"{directory}/{name}": b"first run" for name in names})
    file_system.cat(directory, recursive=True)
    callback = CallbackBeforeFile(directory + "/part-2", publish_directly)
    with pytest.raises(ringcache.VersionChangedError, match="commit marker"):
        file_system.get(directory + "/", str(tmp_path), recursive=True, callback=callback)
    assert not (tmp_path / "_SUCCESS").exists()


def test_get_downloads_the_marker_that_it_has_compared(client, file_system, directory, tmp_path, monkeypatch):
    def rewrite_and_open(path, *arguments, **options):
        if path.endswith("/latest"):
            client.write(path, b"step-2")
        return open_file(path, *arguments, **options)

    file_system.pipe({directory + "/step-1": b"weights", directory + "/latest": b"step-1"})
    open_file = file_system.open
    monkeypatch.setattr(file_system, "open", rewrite_and_open)
    with contextlib.suppress(ringcache.VersionChangedError):
        file_system.get(directory + "/", str(tmp_path), recursive=True)
    assert [path.read_bytes() for path in tmp_path.glob("latest")] in ([], [b"step-1"])


@pytest.mark.parametrize("deleted_names", [["shard"], ["_SUCCESS"], ["_SUCCESS", "shard"]])
def test_copy_of_a_published_tree_skips_no_deleted_source(client, file_system, directory, monkeypatch, deleted_names):
    def delete_and_copy(*arguments, **options):
        for name in deleted_names:
            client.delete(f"{directory}/step/{name}")
        copy_pairs(*arguments, **options)

    file_system.pipe({f"{directory}/step/{name}": b"new" for name in ("shard", "_SUCCESS")})
    copy_pairs = file_system.client._copy_pairs
    monkeypatch.setattr(file_system.client, "_copy_pairs", delete_and_copy)
    with pytest.raises(FileNotFoundError):
        file_system.cp(directory + "/step/", directory + "/best/", recursive=True)
    assert not file_system.exists(directory + "/best/_SUCCESS")


@pytest.mark.parametrize("key", ["../settings", "link/../settings"])
def test_get_writes_nothing_outside_its_destination(file_system, directory, tmp_path, key):
    file_system.pipe({f"{directory}/a": b"", f"{directory}/{key}": b"remote"})
    (destination := tmp_path / "destination").mkdir()
    (tmp_path / "elsewhere").mkdir()
    (destination / "link").symlink_to(tmp_path / "elsewhere")
    with pytest.raises(ValueError, match="outside the destination"):
        file_system.get(directory + "/", f"{destination}/", recursive=True)
    assert (sorted(os.listdir(tmp_path)), os.listdir(destination)) == (["destination", "elsewhere"], ["link"])


def test_destination_of_get_can_name_a_parent_directory(file_system, directory, tmp_path):
    file_system.pipe(directory + "/a", b"a")
    (tmp_path / "child").mkdir()
    file_system.get(directory + "/", f"{tmp_path}/child/../output/", recursive=True)
    assert (tmp_path / "output/a").read_bytes() == b"a"


@pytest.mark.parametrize("method", ["cp", "mv", "get"])
def test_directory_with_the_name_of_a_marker_is_no_marker(file_system, directory, tmp_path, method):
    names = ["checkpoint/model", "run/latest/model"]
    file_system.pipe({f"{directory}/source/{name}": b"" for name in names})
    target, destination = (
        (fsspec.filesystem("file"), tmp_path) if method == "get" else (file_system, directory + "/new")
    )
    getattr(file_system, method)(directory + "/source/", f"{destination}/", recursive=True)
    assert target.find(str(destination)) == [f"{destination}/{name}" for name in names]


def test_recursive_rm_deletes_marker_written_after_listing(cluster, client, file_system, directory):
    cluster.write_to_store(directory + "/part-0", b"0")
    file_system.find(directory)
    cluster.write_to_store(directory + "/_SUCCESS", b"")
    with contextlib.suppress(ringcache.VersionChangedError):
        file_system.rm(directory, recursive=True)
    assert list_stored_names(client, directory) in (set(), {"_SUCCESS", "part-0"})


def test_put_stores_no_marker_without_linked_directory(client, file_system, directory, tmp_path):
    write_files(tmp_path, {"table/_SUCCESS": "", "disk-2/part-0": "rows"})
    (tmp_path / "table/day-1").symlink_to("../disk-2")
    with contextlib.suppress(OSError):
        file_system.put(f"{tmp_path}/table/", directory + "/", recursive=True)
    assert list_stored_names(client, directory) in (set(), {"_SUCCESS", "day-1/part-0"})


def test_put_follows_the_link_that_it_is_given(client, file_system, directory, tmp_path):
    write_files(tmp_path, {"step-1/model": "1", "step-1/_SUCCESS": ""})
    (tmp_path / "best").symlink_to("step-1")
    file_system.put(f"{tmp_path}/best/", directory + "/", recursive=True)
    assert list_stored_names(client, directory) == {"model", "_SUCCESS"}


def test_put_stores_no_marker_that_was_rewritten_after_its_walk(client, file_system, directory, tmp_path):
    write_files(tmp_path, {"step-1/model": "1", "latest": "step-1"})
    save = functools.partial(write_files, tmp_path, {"step-10/model": "10", "latest": "step-10"})
    callback = CallbackBeforeFile(f"{tmp_path}/step-1/model", save)
    with pytest.raises(ringcache.InternalError, match="commit marker"):
        file_system.put(f"{tmp_path}/", directory + "/", recursive=True, callback=callback)
    assert list_stored_names(client, directory) == {"step-1/model"}
