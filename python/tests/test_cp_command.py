"""The command `cp` with local links and modes, and beside a writer of commit markers."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import BINARY, list_stored_names, wait_until, write_files


def run_command(*arguments, check=False, **options):
    return subprocess.run([BINARY, *arguments], capture_output=True, timeout=120, check=check, **options)


@pytest.mark.parametrize("interface", ["cp", "put"])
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


def test_upload_resolves_parent_of_link(client, directory, path_through_link):
    run_command("cp", "-r", path_through_link, "s3://" + directory, check=True)
    assert client.read(directory + "/table") == b"named"


def test_download_resolves_parent_of_link(client, directory, tmp_path, path_through_link):
    client.write(directory + "/table", b"new")
    run_command("cp", f"s3://{directory}/table", path_through_link + "/table", check=True)
    assert [(tmp_path / name).read_text() for name in ("releases/data/table", "data/table")] == ["new", "unrelated"]


def test_cp_does_not_take_url_for_local_path(client, directory, tmp_path):
    client.write(directory + "/model", b"weights")
    run_command("cp", f"s3://{directory}/model", f"ringcache://{directory}/backup", cwd=tmp_path)
    assert not list(tmp_path.iterdir())


def test_download_keeps_mode_of_replaced_file(client, directory, tmp_path):
    (tmp_path / "token").touch(0o600)
    client.write(directory + "/token", b"secret")
    run_command("cp", f"s3://{directory}/token", tmp_path / "token", check=True, umask=0o022)
    assert (tmp_path / "token").stat().st_mode & 0o777 == 0o600


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_download_keeps_owner_of_replaced_file(client, directory, tmp_path):
    (output := tmp_path / "token").touch()
    os.chown(output, 1234, 5678)
    output.chmod(0o660)
    client.write(directory + "/token", b"secret")
    run_command("cp", f"s3://{directory}/token", output, check=True, umask=0o022)
    assert (output.stat().st_uid, output.stat().st_gid, output.stat().st_mode & 0o777) == (1234, 5678, 0o660)
