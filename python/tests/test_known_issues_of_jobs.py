"""Open bugs of the file system under pandas, pyarrow, DuckDB and `put`. Each has a file in journal/bugs/."""

import contextlib
import errno
import gc
import os
import signal

import duckdb
import pandas
import pyarrow
import pyarrow.dataset
import pytest
from local_cluster import list_stored_names, write_files


def mark_known_issue(journal_name):
    return pytest.mark.xfail(reason=f"journal/bugs/{journal_name}.md", raises=AssertionError)


@mark_known_issue("python-unstored-directory-persists")
def test_repeated_put_has_the_same_destination(cluster, client, file_system, directory, tmp_path):
    write_files(tmp_path, {"part-0": "rows"})
    with cluster.deny_requests("PutObject", directory + "/"), pytest.raises(PermissionError):
        file_system.put(str(tmp_path), directory, recursive=True)
    file_system.put(str(tmp_path), directory, recursive=True)
    assert list_stored_names(client, directory) == {"part-0"}


@mark_known_issue("python-unstored-directory-persists")
def test_existing_directory_follows_the_store_after_makedirs(client, file_system, directory):
    client.write(directory + "/part-0", b"rows")
    file_system.makedirs(directory, exist_ok=True)
    client.delete(directory + "/part-0")
    assert not file_system.exists(directory)


@mark_known_issue("put-omits-unlisted-directory")
def test_put_stores_no_marker_without_unreadable_directory(client, file_system, directory, tmp_path, monkeypatch):
    write_files(tmp_path, {"_SUCCESS": "", "day-1/part-0": "rows"})

    def deny_listing(list_directory):  # File modes do not restrict root.
        def list_or_raise(path="."):
            if str(path).rstrip("/") == str(tmp_path / "day-1"):
                raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), path)
            return list_directory(path)

        return list_or_raise

    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        for name in ("scandir", "listdir"):
            patch.setattr(os, name, deny_listing(getattr(os, name)))
        file_system.put(str(tmp_path), directory, recursive=True)
    assert list_stored_names(client, directory) != {"_SUCCESS"}


@mark_known_issue("put-omits-unlisted-directory")
@pytest.mark.parametrize(("suffix", "options"), [("/", {"recursive": True, "maxdepth": 9}), ("/**", {})])
def test_put_with_maxdepth_or_glob_omits_no_link(client, file_system, directory, tmp_path, suffix, options):
    write_files(tmp_path, {"table/_SUCCESS": "", "table/schema": "", "disk-2/part-0": "rows"})
    (tmp_path / "table/day-1").symlink_to("../disk-2")
    with contextlib.suppress(OSError):
        file_system.put(f"{tmp_path}/table{suffix}", directory + "/", **options)
    assert list_stored_names(client, directory) in (set(), {"_SUCCESS", "schema", "day-1/part-0"})


@mark_known_issue("duckdb-overwrite-keeps-old-files")
def test_duckdb_overwrite_removes_old_files_or_fails(client, file_system, directory):
    client.write(directory + "/data_1.csv", b"range\n7\n")
    with duckdb.connect(config={"autoinstall_known_extensions": False, "autoload_known_extensions": False}) as opened:
        opened.register_filesystem(file_system)
        with contextlib.suppress(duckdb.Error):
            opened.execute(f"COPY (FROM range(1)) TO 'ringcache://{directory}' (PER_THREAD_OUTPUT, OVERWRITE)")
    assert list_stored_names(client, directory) in ({"data_0.csv"}, {"data_1.csv"})


@mark_known_issue("parquet-in-zip-url-is-discarded")
@pytest.mark.filterwarnings("ignore:the write of:RuntimeWarning")
def test_parquet_in_zip_url_is_stored_or_refused(file_system, directory):
    url = f"zip://table.parquet::ringcache://{directory}/table.zip"
    try:
        pandas.DataFrame({"id": [1]}).to_parquet(url, storage_options={"zip": {"mode": "w"}})
    except OSError:
        return
    finally:
        gc.collect()
    assert file_system.exists(directory + "/table.zip")


@mark_known_issue("handler-thread-joins-transaction")
@pytest.mark.filterwarnings("ignore:a transaction has discarded:RuntimeWarning")
def test_dataset_of_signal_handler_is_no_part_of_the_transaction(client, file_system, directory):
    def save_checkpoint(_number, _frame):
        pyarrow.dataset.write_dataset(pyarrow.table({"id": [1]}), directory, filesystem=file_system, format="parquet")

    previous_handler = signal.signal(signal.SIGUSR1, save_checkpoint)
    transaction = file_system.start_transaction()
    try:
        signal.raise_signal(signal.SIGUSR1)
    finally:
        transaction.complete(commit=False)
        signal.signal(signal.SIGUSR1, previous_handler)
    assert list_stored_names(client, directory) == {"part-0.parquet"}
