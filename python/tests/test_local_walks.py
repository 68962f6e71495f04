"""`put` stores every local file that its source selects, or raises."""

import contextlib
import errno
import os

import pytest
from local_cluster import list_stored_names, write_files


@pytest.fixture
def table_with_unreadable_directory(tmp_path, monkeypatch):
    """File modes do not restrict root, so `os.scandir` fails instead."""

    def scan_or_raise(path="."):
        if str(path).rstrip("/") == str(tmp_path / "day-1"):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
        return scan_directory(path)

    write_files(tmp_path, {"_SUCCESS": "", "day-1/part-0": "rows", "day-2/part-0": "rows", "day-2/part-1": "rows"})
    scan_directory = os.scandir
    monkeypatch.setattr(os, "scandir", scan_or_raise)
    return tmp_path


@pytest.mark.parametrize(
    ("suffix", "options"),
    [("", {"recursive": True}), ("/*", {"recursive": True}), ("/", {"recursive": True, "maxdepth": 2}), ("/**", {})],
)
def test_put_refuses_unreadable_directory(file_system, directory, table_with_unreadable_directory, suffix, options):
    with pytest.raises(PermissionError, match="day-1"):
        file_system.put(f"{table_with_unreadable_directory}{suffix}", directory, **options)
    assert not file_system.exists(directory)


@pytest.mark.parametrize(
    ("suffix", "options", "expected"),
    [("/*-2/*", {}, {"part-0", "part-1"}), ("/_*", {}, {"_SUCCESS"}), ("/*", {"maxdepth": 1}, {"_SUCCESS"})],
)
def test_put_ignores_unreadable_directory_outside_its_selection(
    client, file_system, directory, table_with_unreadable_directory, suffix, options, expected
):
    file_system.put(f"{table_with_unreadable_directory}{suffix}", directory + "/", **options)
    assert list_stored_names(client, directory) == expected


@pytest.mark.parametrize(("suffix", "options"), [("/", {"recursive": True, "maxdepth": 9}), ("/**", {})])
def test_put_with_maxdepth_or_glob_omits_no_link(client, file_system, directory, tmp_path, suffix, options):
    write_files(tmp_path, {"table/_SUCCESS": "", "table/schema": "", "disk-2/part-0": "rows"})
    (tmp_path / "table/day-1").symlink_to("../disk-2")
    with contextlib.suppress(OSError):
        file_system.put(f"{tmp_path}/table{suffix}", directory + "/", **options)
    assert list_stored_names(client, directory) in (set(), {"_SUCCESS", "schema", "day-1/part-0"})


def test_put_ignores_links_outside_its_selection(client, file_system, directory, tmp_path):
    write_files(tmp_path, {"table/a.csv": "", "other/b.txt": ""})
    for name, target in {"table/link": "../other", "other/loop-1": ".", "other/loop-2": "."}.items():
        (tmp_path / name).symlink_to(target)
    file_system.put(f"{tmp_path}/table/**/*.csv", directory + "/")
    assert list_stored_names(client, directory) == {"a.csv"}
