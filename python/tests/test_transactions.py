"""Transactions with forks, threads, signal handlers and failures, and the order of their commit markers."""

import contextlib
import functools
import multiprocessing
import resource
import signal
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pyarrow
import pyarrow.dataset
import pytest
from local_cluster import list_stored_names

import ringcache


def call_in_thread(function, *arguments, **options):
    with ThreadPoolExecutor() as executor:
        return executor.submit(function, *arguments, **options).result()


def call_in_signal_handler(function):
    def handle_signal(*_):
        signal.signal(signal.SIGUSR1, signal.SIG_DFL)
        function()

    signal.signal(signal.SIGUSR1, handle_signal)
    signal.raise_signal(signal.SIGUSR1)


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_fork_cannot_write_into_its_parents_transaction(file_system, directory):
    def write_files():
        with pytest.raises(RuntimeError, match="transaction of process"):
            file_system.pipe_file(directory + "/refused", b"")
        with file_system.open(directory + "/autocommit", "wb", autocommit=True):
            pass
        with file_system.transaction:
            file_system.touch(directory + "/child")

    with file_system.transaction:
        file_system.touch(directory + "/parent")
        process = multiprocessing.get_context("fork").Process(target=write_files)
        process.start()
        process.join()
    assert process.exitcode == 0
    assert file_system.find(directory) == [f"{directory}/{name}" for name in ("autocommit", "child", "parent")]


def test_transaction_stores_a_marker_last(cluster, file_system, directory):
    file_system.start_transaction()
    with file_system.open(directory + "/_SUCCESS", "w"):
        file_system.touch(directory + "/part")
    with cluster.deny_requests("PutObject", directory + "/part"), pytest.raises(PermissionError):
        file_system.end_transaction()
    assert file_system.find(directory) == []


def test_transaction_stores_the_last_write_of_a_path(file_system, directory):
    with file_system.transaction:
        for data in (b"first", b"second"):
            file_system.pipe({f"{directory}/{name}": data for name in ("_SUCCESS", "part")})
    assert list(file_system.cat(directory + "/*").values()) == [b"second"] * 2


def test_exclusive_marker_before_its_files_is_refused(file_system, directory):
    file_system.start_transaction()
    with file_system.open(directory + "/_SUCCESS", "x"):
        file_system.touch(directory + "/part")
    with pytest.raises(ValueError, match="open the marker last, or create a lock before the transaction"):
        file_system.end_transaction()
    assert file_system.find(directory) == []
    file_system.touch(directory + "/later")
    assert file_system.find(directory) == [directory + "/later"]


def test_exclusive_markers_after_their_files_are_stored(file_system, directory):
    names = ["part", "_delta_log/00000000000000000001.json", "_delta_log/00000000000000000002.json", "_SUCCESS"]
    with file_system.transaction:
        for name in names:
            file_system.pipe_file(f"{directory}/{name}", b"", mode="create")
    assert file_system.find(directory) == sorted(f"{directory}/{name}" for name in names)


@pytest.mark.parametrize(("mode", "compression"), [("wb", None), ("w", None), ("w", "gzip"), ("a", None)])
@pytest.mark.parametrize("is_open_file", [False, True])
def test_transaction_with_an_open_file_stores_nothing(file_system, directory, mode, compression, is_open_file):
    file_system.start_transaction()
    file_system.touch(directory + "/closed")
    if is_open_file:
        file = fsspec.open(f"ringcache://{directory}/open", mode, compression=compression).open()
    else:
        file = file_system.open(directory + "/open", mode, compression=compression)
    with pytest.raises(ValueError, match="/open' is still open"):
        file_system.end_transaction()
    assert (file.closed, file_system.find(directory)) == (True, [])


def test_update_after_a_write_of_its_transaction_is_refused(client, file_system, directory):
    client.write(path := directory + "/file", b"old")
    with file_system.transaction:
        with file_system.open(path, "ab") as file:
            file.write(b"+first")
        with pytest.raises(OSError, match="earlier write"):
            file_system.open(path, "ab")
        assert client.read(path) == b"old"
    assert client.read(path) == b"old+first"


def test_large_write_after_another_of_its_path_is_stored(client, file_system, directory):
    client.write(path := directory + "/file", b"old")
    with file_system.transaction:
        file_system.touch(path)
        file_system.pipe(path, bytes(9 << 20))
    assert client.stat(path).size == 9 << 20


def test_exclusive_write_after_a_write_of_its_transaction_is_refused(client, file_system, directory):
    with file_system.transaction:
        file_system.pipe(path := directory + "/file", b"first")
        with pytest.raises(FileExistsError):
            file_system.pipe(path, b"second", mode="create")
    assert client.read(path) == b"first"


def test_later_write_keeps_the_condition_of_an_exclusive_one(client, file_system, directory):
    file_system.start_transaction()
    file_system.pipe(path := directory + "/file", b"first", mode="create")
    file_system.pipe(path, b"second")
    client.write(path, b"other")
    with pytest.raises(FileExistsError):
        file_system.end_transaction()
    assert client.read(path) == b"other"


@pytest.mark.parametrize("is_other_thread", [False, True])
@pytest.mark.parametrize("is_block", [False, True])
def test_nested_start_is_refused_and_keeps_the_outer_files(file_system, directory, is_block, is_other_thread):
    def start_transaction():
        return file_system.transaction.__enter__() if is_block else file_system.start_transaction()

    with file_system.transaction:
        file_system.touch(directory + "/part")
        with pytest.raises(RuntimeError, match="already open"):
            call_in_thread(start_transaction) if is_other_thread else start_transaction()
        file_system.touch(directory + "/_SUCCESS")
        assert file_system.find(directory) == []
    assert file_system.find(directory) == [directory + "/_SUCCESS", directory + "/part"]


def test_other_forms_of_start_and_end(file_system, directory):
    with file_system.start_transaction():
        file_system.touch(directory + "/stored")
    file_system.start_transaction()
    file_system.touch(directory + "/discarded")
    file_system.transaction.complete(commit=False)
    with pytest.raises(RuntimeError, match="no transaction is open"):
        file_system.end_transaction()
    assert file_system.find(directory) == [directory + "/stored"]


def test_thread_pool_writes_in_a_transaction(file_system, directory):
    paths = [f"{directory}/{index}" for index in range(8)]
    with file_system.transaction, ThreadPoolExecutor() as executor:
        list(executor.map(file_system.touch, paths))
        assert file_system.find(directory) == []
    assert file_system.find(directory) == paths


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_file_that_is_opened_during_the_commit_stores_by_itself(client, file_system, directory, monkeypatch, mode):
    def open_and_store(writer, session):
        monkeypatch.undo()
        files.append(call_in_thread(file_system.open, path, mode))
        files[0].write(b"head;")
        writer._store_object(session)

    files, path = [], directory + "/report"
    with file_system.transaction:
        file_system.touch(directory + "/checkpoint")
        monkeypatch.setattr(ringcache.FileWriter, "_store_object", open_and_store)
    assert not file_system.exists(path)
    with files[0] as file:
        file.write(b"tail")
    assert client.read(path) == b"head;tail"


def test_file_whose_open_outlasts_the_transaction_stores_by_itself(client, file_system, directory, monkeypatch):
    def end_and_open(*arguments, **options):
        monkeypatch.undo()
        call_in_thread(file_system.end_transaction)
        return ringcache.Client._start_write(*arguments, **options)

    file_system.start_transaction()
    monkeypatch.setattr(ringcache.Client, "_start_write", end_and_open)
    file_system.pipe(directory + "/report", b"data")
    assert client.read(directory + "/report") == b"data"


@pytest.mark.parametrize("commit", [False, True])
@pytest.mark.parametrize("mode", ["wb", "w"])
def test_open_file_of_another_thread_fails_with_its_transaction(file_system, directory, mode, commit):
    transaction = file_system.start_transaction()
    file = call_in_thread(fsspec.core.OpenFile(file_system, directory + "/report", mode).open)
    file.write(b"data" if "b" in mode else "data")
    with pytest.raises(ValueError, match="still open") if commit else contextlib.nullcontext():
        transaction.complete(commit)
    with pytest.raises(ValueError, match="its transaction has ended"):
        call_in_thread(file.close)
    assert file_system.find(directory) == []


def test_rollback_warns_of_the_files_of_other_threads(file_system, directory):
    transaction = file_system.start_transaction()
    call_in_thread(file_system.touch, directory + "/report")
    with pytest.warns(RuntimeWarning, match="/report', which other threads had written"):
        transaction.complete(commit=False)


@pytest.mark.xfail(raises=AssertionError, reason="an unrelated thread makes the same calls as a library's thread pool")
@pytest.mark.filterwarnings("ignore:a transaction has discarded")
def test_rollback_keeps_the_file_of_an_unrelated_thread(file_system, directory):
    transaction = file_system.start_transaction()
    call_in_thread(file_system.touch, directory + "/report")
    transaction.complete(commit=False)
    assert file_system.exists(directory + "/report")


@pytest.mark.parametrize("has_own_transaction", [False, True])
def test_signal_handler_is_no_part_of_the_transaction_that_it_interrupts(file_system, directory, has_own_transaction):
    def save_checkpoint():
        with file_system.transaction if has_own_transaction else contextlib.nullcontext():
            file_system.touch(directory + "/checkpoint")
            assert file_system.exists(directory + "/checkpoint") != has_own_transaction

    transaction = file_system.start_transaction()
    file_system.touch(directory + "/before")
    call_in_signal_handler(save_checkpoint)
    file_system.touch(directory + "/after")
    transaction.complete(commit=False)
    assert file_system.find(directory) == [directory + "/checkpoint"]


def test_signal_handler_can_end_the_transaction_that_it_interrupts(file_system, directory):
    file_system.start_transaction()
    file_system.touch(directory + "/part")
    call_in_signal_handler(file_system.end_transaction)
    assert file_system.find(directory) == [directory + "/part"]


def test_partly_stored_transaction_has_an_unknown_outcome(client, file_system, directory):
    paths = [directory + "/debits", directory + "/credits"]
    file_system.start_transaction()
    file_system.pipe(dict.fromkeys(paths, b"row"), mode="append")
    client.write(paths[1], b"other")
    with pytest.raises(ringcache.InternalError, match=r"has stored '[^']*/debits', and then failed") as raised:
        file_system.end_transaction()
    assert isinstance(raised.value.__cause__, ringcache.VersionChangedError)
    assert list(map(client.read, paths)) == [b"row", b"other"]


@pytest.mark.parametrize("method", ["pipe", "put", "open_files"])
@pytest.mark.parametrize(("existing_index", "expected"), [(0, FileExistsError), (1, ringcache.InternalError)])
@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_call_on_several_files_reports_a_partial_outcome(
    client, file_system, directory, method, existing_index, expected
):
    def write_open_files():
        with fsspec.open_files(["ringcache://" + path for path in paths], "xb"):
            client.write(paths[existing_index], b"other")

    paths = [directory + "/a", directory + "/b"]
    calls = {
        "pipe": functools.partial(file_system.pipe, dict.fromkeys(paths, b""), mode="create"),
        "put": functools.partial(file_system.put, [__file__] * 2, paths, mode="create"),
        "open_files": write_open_files,
    }
    if method != "open_files":
        client.write(paths[existing_index], b"other")
    with pytest.raises(expected):
        calls[method]()
    assert file_system.find(directory) == paths[: existing_index + 1]


def test_failed_transaction_of_dir_wrapper_stores_nothing(client, file_system, directory):
    wrapper = fsspec.filesystem("dir", path=directory, fs=file_system)
    with contextlib.suppress(KeyError, ringcache.RingcacheError), wrapper.transaction:
        wrapper.pipe("_SUCCESS", b"")
        raise KeyError
    assert not list_stored_names(client, directory)


def test_signal_handler_that_deletes_its_arguments_stores_its_file(client, file_system, directory):
    def save_checkpoint(number, frame):
        del number, frame
        file_system.pipe(directory + "/checkpoint", b"weights")
        raise SystemExit(143)

    previous_handler = signal.signal(signal.SIGUSR1, save_checkpoint)
    try:
        with pytest.raises(SystemExit), file_system.transaction:
            signal.raise_signal(signal.SIGUSR1)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert list_stored_names(client, directory) == {"checkpoint"}


@pytest.mark.xfail(raises=AssertionError, reason="nothing on the stack or in the registrations shows this handler")
def test_signal_handler_that_deletes_its_arguments_and_unregisters_stores_its_file(file_system, directory):
    def save_checkpoint(number, frame):
        del number, frame
        signal.signal(signal.SIGUSR1, signal.SIG_DFL)
        file_system.touch(directory + "/checkpoint")

    signal.signal(signal.SIGUSR1, save_checkpoint)
    transaction = file_system.start_transaction()
    signal.raise_signal(signal.SIGUSR1)
    transaction.complete(commit=False)
    assert file_system.exists(directory + "/checkpoint")


def test_direct_call_of_a_signal_handler_is_part_of_the_transaction(file_system, directory):
    def save_checkpoint(*_):
        file_system.touch(directory + "/checkpoint")

    previous_handler = signal.signal(signal.SIGUSR1, save_checkpoint)
    with file_system.transaction:
        save_checkpoint()
        signal.signal(signal.SIGUSR1, previous_handler)
        assert not file_system.exists(directory)


def test_transaction_of_dir_wrapper_stores_its_files_at_the_end(file_system, directory):
    wrapper = fsspec.filesystem("dir", path=directory, fs=file_system)
    wrapper.start_transaction()
    wrapper.pipe("part", b"")
    assert file_system.find(directory) == []
    wrapper.end_transaction()
    assert file_system.find(directory) == [directory + "/part"]
    with fsspec.filesystem("dir", path="/", fs=fsspec.filesystem("memory")).transaction as transaction:
        assert type(transaction) is fsspec.transaction.Transaction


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


def test_dataset_outside_a_signal_handler_is_part_of_the_transaction(file_system, directory):
    with file_system.transaction:
        pyarrow.dataset.write_dataset(pyarrow.table({"id": [1]}), directory, filesystem=file_system, format="parquet")
        assert file_system.find(directory) == []
    assert file_system.find(directory) == [directory + "/part-0.parquet"]


@pytest.mark.xfail(raises=AssertionError, reason="the handler's pool makes the same calls as the transaction's")
@pytest.mark.filterwarnings("ignore:a transaction has discarded")
def test_thread_pool_of_signal_handler_is_no_part_of_the_transaction(file_system, directory):
    transaction = file_system.start_transaction()
    call_in_signal_handler(lambda: call_in_thread(file_system.touch, directory + "/checkpoint"))
    transaction.complete(commit=False)
    assert file_system.exists(directory + "/checkpoint")


def test_open_file_of_another_thread_discards_no_closed_file_of_other_threads(client, file_system, directory):
    file_system.start_transaction()
    file_system.touch(directory + "/own")
    call_in_thread(file_system.touch, directory + "/report")
    file = call_in_thread(file_system.open, directory + "/open", "wb")
    with pytest.raises(ringcache.InternalError, match="still open"):
        file_system.end_transaction()
    with pytest.raises(ValueError, match="its transaction has ended"):
        file.close()
    assert list_stored_names(client, directory) == {"report"}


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


@pytest.mark.parametrize("part", ["part-0", "day=1/part-0"])
@pytest.mark.parametrize("marker_writer", ["owner", "pool", None])
def test_open_part_of_a_thread_pool_leaves_the_published_table_unchanged(file_system, directory, part, marker_writer):
    file_system.pipe(table := {f"{directory}/{name}": b"old" for name in (part, "part-1", "_SUCCESS")})
    file_system.start_transaction()
    call_in_thread(file_system.pipe, f"{directory}/{part}", b"new")
    open_part = call_in_thread(file_system.open, directory + "/part-1", "wb")
    open_part.write(b"new")
    if marker_writer == "owner":
        file_system.pipe(directory + "/_SUCCESS", b"new")
    elif marker_writer == "pool":
        call_in_thread(file_system.pipe, directory + "/_SUCCESS", b"new")
    with (
        pytest.warns(RuntimeWarning, match="which other threads had written"),
        pytest.raises(ValueError, match="still open"),
    ):
        file_system.end_transaction()
    assert file_system.cat(directory, recursive=True) == table


@pytest.mark.xfail(raises=AssertionError, reason="the unrelated thread makes the same calls as the transaction's pool")
@pytest.mark.filterwarnings("ignore:a transaction has discarded")
def test_failed_commit_with_a_marker_keeps_the_file_of_an_unrelated_thread(file_system, directory):
    file_system.start_transaction()
    call_in_thread(file_system.touch, directory + "/report")
    open_part = call_in_thread(file_system.open, directory + "/table/part", "wb")
    open_part.write(b"new")
    file_system.touch(directory + "/table/_SUCCESS")
    with pytest.raises((ValueError, ringcache.InternalError), match="still open"):
        file_system.end_transaction()
    assert file_system.exists(directory + "/report")
