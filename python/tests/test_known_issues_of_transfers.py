"""Open bugs of the command `cp` and of the file system's transfers. Each has a file in journal/bugs/."""

import resource
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import BINARY, list_stored_names, wait_until, write_files

import ringcache


def mark_known_issue(journal_name, raises=AssertionError):
    return pytest.mark.xfail(reason=f"journal/bugs/{journal_name}.md", raises=raises)


def run_command(*arguments, check=False, **options):
    return subprocess.run([BINARY, *arguments], capture_output=True, timeout=120, check=check, **options)


@pytest.mark.parametrize(
    "interface", [pytest.param("cp", marks=mark_known_issue("upload-stores-rewritten-marker")), "put"]
)
def test_upload_omits_marker_rewritten_after_walk(cluster, client, file_system, directory, tmp_path, interface):
    write_files(tmp_path, {"step-1/model": "1", "latest": "step-1"})
    fault = {"kind": "hold-request", "operations": ["PutObject"], "prefix": f"{directory}/step-1/"}
    with ThreadPoolExecutor() as executor, cluster.inject_store_fault(**fault) as get_trigger_count:
        if interface == "cp":
            executor.submit(run_command, "cp", "-r", tmp_path, "s3://" + directory)
        else:
            executor.submit(file_system.put, f"{tmp_path}/", directory + "/", recursive=True)
        wait_until(get_trigger_count)
        write_files(tmp_path, {"step-2/model": "2", "latest": "step-2"})
    names = list_stored_names(client, directory)
    assert "latest" not in names or client.read(directory + "/latest").decode() + "/model" in names


@mark_known_issue("download-fetches-rewritten-marker")
def test_download_omits_marker_rewritten_after_check(cluster, directory, tmp_path):
    cluster.write_to_store(directory + "/step-1/model", b"1")
    cluster.write_to_store(directory + "/latest", b"step-1")
    fault = {"kind": "hold-request", "operations": ["GetObject"], "prefix": directory + "/latest"}
    with ThreadPoolExecutor() as executor, cluster.inject_store_fault(**fault) as get_trigger_count:
        executor.submit(run_command, "cp", "-r", "s3://" + directory, tmp_path)
        wait_until(get_trigger_count)
        cluster.write_to_store(directory + "/step-2/model", b"2")
        cluster.write_to_store(directory + "/latest", b"step-2")
    marker = tmp_path / "latest"
    assert not marker.exists() or (tmp_path / marker.read_text()).exists()


@mark_known_issue("download-follows-directory-link")
def test_download_refuses_link_to_directory_inside_destination(client, directory, tmp_path):
    write_files(tmp_path, {"step-1/model": "local"})
    (tmp_path / "best").symlink_to("step-1")
    client.write(directory + "/best/model", b"remote")
    result = run_command("cp", "-r", "s3://" + directory, tmp_path)
    assert (result.returncode, (tmp_path / "step-1/model").read_text()) == (1, "local")


@pytest.fixture
def path_through_link(tmp_path):
    """The kernel resolves the result to releases/data, and a lexical cleaning to data."""
    write_files(tmp_path, {"releases/v1/program": "", "releases/data/table": "named", "data/table": "unrelated"})
    (tmp_path / "current").symlink_to("releases/v1")
    return f"{tmp_path}/current/../data"


@mark_known_issue("cp-cleans-local-paths")
def test_upload_resolves_parent_of_link(client, directory, path_through_link):
    run_command("cp", "-r", path_through_link, "s3://" + directory, check=True)
    assert client.read(directory + "/table") == b"named"


@mark_known_issue("cp-cleans-local-paths")
def test_download_resolves_parent_of_link(client, directory, tmp_path, path_through_link):
    client.write(directory + "/table", b"new")
    run_command("cp", f"s3://{directory}/table", path_through_link + "/table", check=True)
    assert [(tmp_path / name).read_text() for name in ("releases/data/table", "data/table")] == ["new", "unrelated"]


@mark_known_issue("cp-takes-url-for-local-path")
def test_cp_does_not_take_url_for_local_path(client, directory, tmp_path):
    client.write(directory + "/model", b"weights")
    run_command("cp", f"s3://{directory}/model", f"ringcache://{directory}/backup", cwd=tmp_path)
    assert not list(tmp_path.iterdir())


@mark_known_issue("download-widens-file-mode")
def test_download_keeps_mode_of_replaced_file(client, directory, tmp_path):
    (tmp_path / "token").touch(0o600)
    client.write(directory + "/token", b"secret")
    run_command("cp", f"s3://{directory}/token", tmp_path / "token", check=True, umask=0o022)
    assert (tmp_path / "token").stat().st_mode & 0o777 == 0o600


@mark_known_issue("old-index-reads-new-version", raises=pytest.fail.Exception)
def test_index_is_outdated_by_own_overwrite(file_system, directory):
    path = directory + "/shard"
    file_system.pipe(path, b"1" * 100 + b"index")
    file_system.cat_file(path, -5)
    file_system.pipe(path, b"2" * 200 + b"index")
    with pytest.raises(ringcache.VersionChangedError):
        file_system.cat_file(path, 10, 20)


@mark_known_issue("old-index-reads-new-version", raises=pytest.fail.Exception)
def test_range_up_to_end_does_not_restart_read_of_header(client, file_system, directory):
    path = directory + "/array"
    client.write(path, b"v1" + b"1" * 100)
    with file_system.open(path) as file:
        file.read(2)
    client.write(path, b"v2" + b"2" * 100)
    with file_system.open(path) as file:
        file.seek(2)
        with pytest.raises(ringcache.VersionChangedError):
            file.read(100)


@mark_known_issue("change-keeps-content-metadata")
def test_append_drops_metadata_of_previous_content(cluster, client, file_system, directory):
    path, metadata = directory + "/log", {"owner": "test", "mtime": "1000000000", "md5chksum": "of-previous-content"}
    with client.create(path, attributes={"x-amz-meta-" + name: value for name, value in metadata.items()}) as file:
        file.write(b"first")
    file_system.pipe(path, b"second", mode="append")
    assert metadata.items() & cluster.get_metadata(path)[0]["Metadata"].items() == {("owner", "test")}


@mark_known_issue("transaction-exhausts-descriptors", raises=OSError)
def test_transaction_has_more_files_than_descriptors(client, file_system, directory):
    file_system.exists(directory)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        with file_system.transaction:
            for index in range(1100):
                file_system.pipe(f"{directory}/part-{index}", b"rows")
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert len(list_stored_names(client, directory)) == 1100
