"""The order in which transfers and `open_files` blocks write and delete commit markers."""

import fsspec
import pytest
from local_cluster import expect_denial


@pytest.mark.parametrize("versions", [("1", "2", "10"), ("08", "09", "0a")])
def test_put_stores_markers_in_order(cluster, file_system, directory, tmp_path, versions):
    for name in ["part", *(f"{version}.done" for version in versions)]:
        (tmp_path / name).touch()
    with cluster.deny_requests("PutObject", f"{directory}/{versions[1]}.done"), expect_denial(is_partial=True):
        file_system.put(f"{tmp_path}/", directory + "/", recursive=True)
    assert file_system.find(directory) == [f"{directory}/{versions[0]}.done", f"{directory}/part"]


def test_put_orders_hexadecimal_markers_beside_a_longer_name(cluster, file_system, directory, tmp_path):
    for name in ("09.done", "0a.done", "summary.done"):
        (tmp_path / name).touch()
    with cluster.deny_requests("PutObject", directory + "/09.done"), pytest.raises(PermissionError):
        file_system.put(f"{tmp_path}/", directory + "/", recursive=True)
    assert file_system.find(directory) == []


def test_put_of_two_lists_keeps_the_order_of_its_markers(cluster, file_system, directory, tmp_path):
    (source := tmp_path / "source").touch()
    destinations = [f"{directory}/{name}" for name in ("2.done", "1.done", "part")]
    with cluster.deny_requests("PutObject", directory + "/1.done"), expect_denial(is_partial=True):
        file_system.put([str(source)] * 3, destinations)
    assert file_system.find(directory) == [directory + "/2.done", directory + "/part"]


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("chain", ["", "dir://::"])
@pytest.mark.parametrize(("denied_name", "expected"), [("part", []), ("_DONE", [b"part"])])
def test_open_files_stores_a_marker_last(cluster, file_system, directory, chain, mode, denied_name, expected):
    target, _ = fsspec.core.url_to_fs(f"{chain}ringcache://{directory}")
    prefix = "" if chain else directory + "/"
    members = [fsspec.core.OpenFile(target, prefix + name, mode) for name in ("_DONE", "part")]
    open_files = fsspec.core.OpenFiles(members, mode=mode, fs=target)
    denial = cluster.deny_requests("PutObject", f"{directory}/{denied_name}")
    with denial, expect_denial(is_partial=bool(expected)), open_files as files:
        files[1].write("part")
    assert list(map(file_system.cat_file, file_system.find(directory))) == expected
    assert open_files == members


def test_open_files_stores_a_marker_that_the_block_closes(client, directory):
    with fsspec.open_files([f"ringcache://{directory}/{name}" for name in ("_DONE", "part")], "wb") as files:
        files[0].close()
        assert client.read(directory + "/_DONE") == b""
        files[1].write(b"part")
    assert client.read(directory + "/part") == b"part"


@pytest.mark.parametrize("method", ["rm", "mv"])
def test_failed_removal_leaves_no_gap_in_a_log(cluster, file_system, directory, method):
    commits = [f"{directory}/table/_delta_log/{version:020}.json" for version in range(6)]
    for path in (part := directory + "/table/part", *commits):
        cluster.write_to_store(path, b"")
    arguments = [directory + "/table"] + ([directory + "/moved"] if method == "mv" else [])
    with cluster.deny_requests("DeleteObject", commits[2]), pytest.raises(PermissionError):
        getattr(file_system, method)(*arguments, recursive=True)
    assert file_system.find(directory + "/table") == [*commits[2:], part]
