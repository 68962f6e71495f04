import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import pandas
import pyarrow
import pyarrow.dataset
import pyarrow.parquet
import pytest
import torch
from fsspec.tests import abstract
from local_cluster import expect_denial, wait_until

import ringcache


class TestAbstractSuite(
    abstract.AbstractFixtures,
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractPutTests,
):
    @pytest.fixture
    def fs(self, file_system):
        return file_system

    @pytest.fixture
    def fs_path(self, directory):
        return directory

    @pytest.fixture
    def supports_empty_directories(self):
        return False


def test_pyarrow_round_trip(file_system, directory):
    table = pyarrow.table({"value": range(90_000), "part": ["a", "b", "c"] * 30_000})
    pyarrow.parquet.write_to_dataset(table, directory, ["part"], filesystem=file_system)
    dataset = pyarrow.dataset.dataset(directory, filesystem=file_system, partitioning="hive")
    assert len(dataset.files) == 3
    assert dataset.to_table().sort_by("value") == table


@pytest.mark.parametrize(("file_format", "name"), [("parquet", "f.parquet"), ("csv", "f.csv"), ("csv", "f.csv.gz")])
def test_pandas_round_trip(directory, file_format, name):
    url, frame = f"ringcache://{directory}/{name}", pandas.DataFrame({"value": range(50_000), "text": "é"})
    getattr(frame, f"to_{file_format}")(url, index=False)
    pandas.testing.assert_frame_equal(getattr(pandas, f"read_{file_format}")(url), frame)


def test_torch_round_trip(directory):
    url, state = f"ringcache://{directory}/model.pt", {"weights": torch.arange(3_000_000), "empty": torch.empty(0)}
    with fsspec.open(url, "wb") as file:
        torch.save(state, file)
    with fsspec.open(url) as file:
        torch.testing.assert_close(torch.load(file), state)


def test_numpy_round_trip(file_system, directory):
    with file_system.open(f"{directory}/array.npy", "wb") as file:
        numpy.save(file, numpy.eye(300))
    numpy.testing.assert_array_equal(numpy.load(file_system.open(f"{directory}/array.npy")), numpy.eye(300))


def test_ranges_are_slices(file_system, directory):
    path, data = f"{directory}/file", b"0123456789"
    file_system.pipe(path, data)
    for start, end in itertools.product([None, -20, -3, 0, 4, 20], repeat=2):
        assert file_system.cat_file(path, start, end) == data[start:end]
        assert file_system.cat_ranges([path, path], start, [end, end]) == [data[start:end]] * 2


def test_cat_handles_each_error(file_system, directory):
    present, absent = f"{directory}/nested/present", f"{directory}/absent"
    file_system.pipe(present, b"data")
    assert file_system.cat(directory, recursive=True) == {present: b"data"}
    assert file_system.cat([present, absent], on_error="omit") == {present: b"data"}
    assert isinstance(file_system.cat([present, absent], on_error="return")[absent], FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        file_system.cat([present, absent])
    assert file_system.sizes([present, directory]) == [4, 0]


@pytest.mark.parametrize("method", ["exists", "isfile", "isdir", "ls", "find", "glob"])
def test_failed_request_is_not_an_absent_file(cluster, file_system, directory, method):
    fault = cluster.inject_store_fault(kind="error", status=403, code="AccessDenied", prefix=directory)
    with fault, pytest.raises(PermissionError):
        getattr(file_system, method)(f"{directory}/*")


def test_directory_markers_are_directories(client, file_system, directory):
    for key in ("source/", "source/empty/", "source/file"):
        client.write(f"{directory}/{key}", b"")
    file_system.mv(f"{directory}/source", f"{directory}/moved", recursive=True)
    assert file_system.find(directory) == [f"{directory}/moved/file"]
    assert file_system.ls(directory, detail=False) == [f"{directory}/moved"]
    assert file_system.ls(f"{directory}/moved/empty") == []
    with pytest.raises(IsADirectoryError):
        file_system.rm(directory)
    file_system.rm(directory, recursive=True)
    assert list(client.list_entries(directory)) == []


def test_mv_keeps_a_file_that_it_has_not_copied(cluster, client, file_system, directory):
    client.write(f"{directory}/source/early", b"early")
    with ThreadPoolExecutor() as executor:
        with cluster.inject_store_fault(kind="hold-response", operations=["CopyObject"], prefix=directory) as get_count:
            move = executor.submit(file_system.mv, f"{directory}/source", f"{directory}/moved", recursive=True)
            wait_until(get_count)
            client.write(f"{directory}/source/late", b"late")
        move.result()
    assert file_system.find(directory) == [f"{directory}/moved/early", f"{directory}/source/late"]


def test_transfer_overwrites_no_source_or_result(file_system, directory, tmp_path):
    contents = {f"{directory}/data/part": b"outer", f"{directory}/data/data/part": b"inner"}
    file_system.pipe(contents)
    file_system.mv(f"{directory}/data", f"{directory}/data", recursive=True)
    for call in (file_system.mv, file_system.cp):
        with pytest.raises(OSError, match="also a source"):
            call(f"{directory}/data/", f"{directory}/", recursive=True)
        with pytest.raises(OSError, match="same destination"):
            call(list(contents), f"{directory}/out/")
    with pytest.raises(OSError, match="same destination"):
        file_system.get(list(contents), f"{tmp_path}/")
    file_system.get(f"{directory}/data/", str(tmp_path), recursive=True)
    with pytest.raises(OSError, match="same destination"):
        file_system.put([f"{tmp_path}/part", f"{tmp_path}/data/part"], f"{directory}/out/")
    assert file_system.cat(directory, recursive=True) == contents


def test_marker_is_written_last_and_deleted_first(cluster, file_system, directory, tmp_path):
    source, destination = f"{directory}/source/", f"{directory}/destination/"
    contents = {source + "_SUCCESS": b"", source + "part": b"data"}
    file_system.pipe(contents)
    (tmp_path / "blocked" / "part").mkdir(parents=True)
    with pytest.raises(IsADirectoryError):
        file_system.get(source, f"{tmp_path}/blocked", recursive=True)
    assert not (tmp_path / "blocked" / "_SUCCESS").exists()
    file_system.get(source, f"{tmp_path}/tree", recursive=True)
    for operation, path, call, arguments in [
        ("CopyObject", destination + "part", file_system.cp, [source, destination]),
        ("CopyObject", destination + "part", file_system.mv, [source, destination]),
        ("PutObject", destination + "part", file_system.put, [f"{tmp_path}/tree/", destination]),
        ("DeleteObject", source + "_SUCCESS", file_system.rm, [source]),
    ]:
        with cluster.deny_requests(operation, path), pytest.raises(PermissionError):
            call(*arguments, recursive=True)
        assert file_system.cat(directory, recursive=True) == contents


def test_transfer_that_does_nothing_raises(file_system, directory):
    file_system.pipe(f"{directory}/source/file", b"data")
    with pytest.raises(FileNotFoundError, match="NoSuchBucket"):
        file_system.cp(f"{directory}/source", "absent-bucket/backup", recursive=True)
    with pytest.raises(IsADirectoryError):
        file_system.mv(f"{directory}/source", f"{directory}/moved")


def test_walk_includes_keys_with_two_slashes(client, file_system, directory):
    paths = sorted(f"{directory}/{key}" for key in ("part", "/part", "a//part", "//b/part"))
    for path in paths:
        client.write(path, b"")
    assert sorted(f"{root}/{name}" for root, _, names in file_system.walk(directory) for name in names) == paths
    assert file_system.find(directory, maxdepth=9) == paths


def test_mv_into_the_source_is_refused(file_system, directory):
    contents = {f"{directory}/a": b"outer", f"{directory}/b/a": b"inner"}
    file_system.pipe(contents)
    with pytest.raises(OSError, match="inside the source"):
        file_system.mv(f"{directory}/", f"{directory}/b", recursive=True)
    file_system.mv(f"{directory}/a", f"{directory}/")
    assert file_system.cat(directory, recursive=True) == contents


def test_buckets_are_directories(file_system):
    assert "sample" in file_system.ls("", detail=False)
    assert file_system.isdir("ringcache://sample/")
    assert not file_system.exists("absent-bucket")
    with pytest.raises(FileNotFoundError):
        file_system.ls("sample/absent")


def test_transaction_defers_writes(file_system, directory):
    with file_system.transaction:
        file_system.write_text(f"{directory}/committed", "text")
        assert not file_system.exists(directory)
    with pytest.raises(ZeroDivisionError), file_system.transaction:
        file_system.write_text(f"{directory}/discarded", "text") / 0
    assert file_system.cat(f"{directory}/*") == {f"{directory}/committed": b"text"}


@pytest.mark.parametrize("pattern", ["source/", "source/*"])
@pytest.mark.parametrize("method", ["cp", "mv"])
def test_tree_copy_includes_direct_writes(cluster, file_system, directory, method, pattern):
    cluster.write_to_store(f"{directory}/source/part-1", b"1")
    file_system.find(f"{directory}/source"), file_system.glob(f"{directory}/source/*")
    for name in ("part-2", "_SUCCESS"):
        cluster.write_to_store(f"{directory}/source/{name}", b"2")
    getattr(file_system, method)(f"{directory}/{pattern}", f"{directory}/copy/", recursive=True)
    assert file_system.find(f"{directory}/copy") == [f"{directory}/copy/{n}" for n in ("_SUCCESS", "part-1", "part-2")]


@pytest.mark.parametrize("marker", [b"1", b"2"])
@pytest.mark.parametrize("method", ["cp", "mv", "get"])
def test_marker_of_a_later_run_is_not_copied(cluster, file_system, directory, tmp_path, method, marker):
    source, is_download = f"{directory}/source/", method == "get"
    cluster.write_to_store(source + "part-1", b"1" * (8 << 20))
    time.sleep(1 - time.time() % 1)  # Without a wait in the copy, both markers are written in this second.
    cluster.write_to_store(source + "_SUCCESS", b"1")
    destination = f"{tmp_path if is_download else directory}/copy/"
    operation, prefix = ("GetObject", source + "part-1") if is_download else ("CopyObject", destination)
    with ThreadPoolExecutor() as executor:
        with cluster.inject_store_fault(kind="hold-response", operations=[operation], prefix=prefix) as get_count:
            transfer = executor.submit(getattr(file_system, method), source, destination, recursive=True)
            wait_until(get_count)
            file_system.pipe({source + "part-2": b"2", source + "_SUCCESS": marker})
        with pytest.raises(ringcache.VersionChangedError, match="commit marker"):
            transfer.result()
    assert not (fsspec.filesystem("file") if is_download else file_system).exists(destination + "_SUCCESS")
    assert len(file_system.find(source)) == 3


def test_rm_lists_directories_concurrently(cluster, file_system, directory):
    with ThreadPoolExecutor() as executor:
        with cluster.inject_store_fault(kind="hold-request", operations=["ListObjectsV2"], prefix=directory) as count:
            deletion = executor.submit(file_system.rm, [f"{directory}/{index}" for index in range(8)])
            wait_until(lambda: (count() or 0) >= 8, timeout=20)
        deletion.result()


def test_copy_leaves_out_the_newest_commit_of_a_running_writer(client, file_system, directory, monkeypatch):
    def find_after_commit(*arguments, **options):
        number = len(commits)
        commits.append(f"_delta_log/{number:020}.json")
        for name in (f"part-{number}", commits[-1]):
            client.write(f"{directory}/table/{name}", b"1")
        return find(*arguments, **options)

    commits, find = [], file_system.find
    monkeypatch.setattr(file_system, "find", find_after_commit)
    file_system.cp(f"{directory}/table", f"{directory}/copy", recursive=True)
    expected = commits[:-1] + [f"part-{number}" for number in range(len(commits))]
    assert find(f"{directory}/copy") == [f"{directory}/copy/{name}" for name in expected]
    with pytest.raises(ringcache.VersionChangedError):
        file_system.mv(f"{directory}/table", f"{directory}/moved", recursive=True)
    assert find(f"{directory}/moved") == []


@pytest.mark.parametrize("method", ["cp", "mv", "get"])
def test_marker_that_was_absent_between_two_listings_is_checked(
    client, file_system, directory, tmp_path, monkeypatch, method
):
    def find_beside_pipeline(*arguments, **options):
        paths, step = find(*arguments, **options), next(steps)
        if step == 0:
            client.delete(source + "_SUCCESS")
        elif step == 1:  # The listing has passed the new file, but not the marker.
            file_system.pipe({source + "2": b"2", source + "_SUCCESS": b"2"})
            paths = {path: info for path, info in find(*arguments, **options).items() if path != source + "2"}
        return paths

    def find_with_details(*arguments, detail=False, **options):
        paths = find_beside_pipeline(*arguments, detail=True, **options)
        return paths if detail else list(paths)

    source, find, steps = f"{directory}/source/", file_system.find, itertools.count()
    file_system.pipe({source + "1": b"1", source + "_SUCCESS": b"1"})
    destination = f"{tmp_path if method == 'get' else directory}/copy/"
    monkeypatch.setattr(file_system, "find", find_with_details)
    getattr(file_system, method)(source, destination, recursive=True)
    copies = (fsspec.filesystem("file") if method == "get" else file_system).ls(destination, detail=False)
    assert sorted(path.rpartition("/")[2] for path in copies) == ["1", "2", "_SUCCESS"]


def test_rm_after_get_deletes_no_direct_write_that_was_not_copied(cluster, file_system, directory, tmp_path):
    file_system.pipe(f"{directory}/old", b"old")
    file_system.cat(directory, recursive=True)
    contents = {"old": b"direct", "new": b"direct"}
    for key, data in contents.items():
        cluster.write_to_store(f"{directory}/{key}", data)
    file_system.get(f"{directory}/", f"{tmp_path}/", recursive=True)
    file_system.rm(f"{directory}/", recursive=True)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == contents


def test_transfers_take_tuples_of_paths(file_system, directory, tmp_path):
    first, second, third = ((f"{directory}/{name}/b", f"{directory}/{name}/a") for name in ("1", "2", "3"))
    local = (str(tmp_path / "x"), str(tmp_path / "y"))
    file_system.pipe(dict(zip(first, (b"b", b"a"), strict=True)))
    file_system.cp(first, second)
    file_system.mv(second, third)
    file_system.get(third, local)
    file_system.put(local[::-1], second)
    assert [file_system.cat_file(path) for path in third + second] == [b"b", b"a", b"a", b"b"]


@pytest.mark.parametrize("method", ["cp", "get", "put"])
def test_transfer_of_two_lists_omits_nothing(file_system, directory, tmp_path, method):
    def transfer_names(names, destination_count=None):
        sources, destinations = ([root + name for name in names] for root in (source, destination))
        getattr(file_system, method)(sources, destinations[:destination_count], recursive=True)

    local = fsspec.filesystem("file", auto_mkdir=True)
    source = f"{tmp_path if method == 'put' else directory}/source"
    destination = f"{tmp_path if method == 'get' else directory}/copy"
    (local if method == "put" else file_system).pipe({source + "/a": b"a", source + "/b/c": b"c"})
    for names in ([""], ["", "/a", "/b"], ["/a", "/b"]):
        with pytest.raises(IsADirectoryError):
            transfer_names(names)
    with pytest.raises(ValueError, match="2 sources and 1 destinations"):
        transfer_names(["/a", "/b/c"], 1)
    copies = local if method == "get" else file_system
    assert not copies.exists(destination)
    transfer_names(["", "/a", "/b", "/b/c"])
    assert copies.find(destination) == [destination + "/a", destination + "/b/c"]


def test_put_stores_unpadded_markers_in_numeric_order(cluster, file_system, directory, tmp_path):
    names = [f"metadata/v{version}.metadata.json" for version in (1, 2, 10)]
    (tmp_path / "metadata").mkdir()
    for name in names:
        (tmp_path / name).touch()
    with cluster.deny_requests("PutObject", f"{directory}/{names[1]}"), expect_denial(is_partial=True):
        file_system.put(f"{tmp_path}/", directory + "/", recursive=True)
    assert file_system.find(directory) == [f"{directory}/{names[0]}"]


def test_exclusive_put_replaces_no_object(client, file_system, directory, tmp_path):
    class CompetingCallback(fsspec.Callback):
        def set_size(self, _size):
            client.write(directory + "/new", b"first")

    (source := tmp_path / "source").write_bytes(b"second")
    file_system.put(str(source), directory + "/other", mode="create")
    with pytest.raises(FileExistsError):
        file_system.put_file(str(source), directory + "/new", CompetingCallback(), mode="create")
    assert client.read_batch([directory + "/new", directory + "/other"]) == [b"first", b"second"]


@pytest.mark.parametrize("name", ["part", "_SUCCESS"])
@pytest.mark.parametrize("method", ["move", "mv"])
def test_move_keeps_the_metadata(cluster, client, file_system, directory, name, method):
    cluster.write_with_metadata(source := f"{directory}/old/{name}", b"data")
    expected, destination = cluster.get_metadata(source), f"{directory}/new/{name}"
    if method == "move":
        client.move(source, destination)
    else:
        file_system.mv(directory + "/old", directory + "/new", recursive=True)
    assert cluster.get_metadata(destination) == expected
