"""Files under text mode, compression and fsspec.open."""

import asyncio
import contextlib
import functools
import gzip
import io
import random
import subprocess
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas
import pytest
from local_cluster import BEYOND_READ_AHEAD_SIZE, read_retained_copies

WRAPPINGS = [("wb", None), ("wt", None), ("wb", "gzip"), ("wt", "gzip"), ("wb", "bz2"), ("wb", "xz"), ("wb", "zip")]


def write_text(file, mode, text):
    file.write(text.encode() if "b" in mode else text)


@pytest.mark.parametrize("encoding", ["utf-16", "UTF32", "utf-8-sig", "utf-16-be"])
def test_text_has_one_byte_order_mark(client, file_system, directory, encoding):
    for mode, expected in (("w", "Ä"), ("a", "ÄÄ"), ("w+", "Ä")):
        with file_system.open(directory + "/file", mode, encoding=encoding) as file:
            file.write("Ä")
        assert client.read(directory + "/file") == expected.encode(encoding)


@pytest.mark.parametrize(("mode", "compression"), WRAPPINGS)
def test_with_block_reports_the_outcome(cluster, open_file, directory, mode, compression):
    path = f"{directory}/file"
    with open_file(path, mode, compression=compression) as file:
        write_text(file, mode, "first")
    denial = cluster.deny_requests("PutObject", path)
    with denial, pytest.raises(PermissionError), open_file(path, mode, compression=compression) as file:
        write_text(file, mode, "second")
    with open_file(path, "rb", compression=compression) as file:
        assert file.read() == b"first"


@pytest.mark.filterwarnings("ignore:the write of .* was discarded", "ignore:.*ZipFile.__del__")
@pytest.mark.parametrize(("mode", "compression"), WRAPPINGS)
def test_exception_in_with_block_leaves_the_object(client, open_file, directory, mode, compression):
    path = f"{directory}/file"
    client.write(path, b"complete")
    with contextlib.suppress(KeyboardInterrupt), open_file(path, mode, compression=compression) as file:
        write_text(file, mode, "partial")
        raise KeyboardInterrupt
    assert client.read(path) == b"complete"


@pytest.mark.parametrize(("mode", "compression"), WRAPPINGS)
def test_exception_handler_stores_only_deliberately(file_system, open_file, directory, mode, compression):
    closed, committed = (file_system.open(f"{directory}/{name}", mode, compression=compression) for name in "ab")
    try:
        raise KeyError("original")
    except KeyError:
        with pytest.raises(KeyError, match="original"), pytest.warns(RuntimeWarning, match="was discarded"):
            closed.close()
        write_text(committed, mode, "committed")
        committed.commit()
        with open_file(f"{directory}/c", mode, compression=compression) as file:
            write_text(file, mode, "opened in the handler")
    contents = [file_system.open(path, compression=compression).read() for path in file_system.find(directory)]
    assert contents == [b"committed", b"opened in the handler"]


def test_dropped_wrapper_leaves_the_file_to_its_owner(client, directory):
    with client.create(f"{directory}/file") as file:
        io.TextIOWrapper(file).write("text ")
        file.write(b"bytes")
    assert client.read(f"{directory}/file") == b"text bytes"


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_close_at_the_start_of_a_write_is_refused(file_system, directory, compression):
    """The profile function stands for a signal handler, which can run at the start of any Python function."""

    def close_file(frame, event, _):
        if event == "call" and frame.f_code.co_name == "write":
            sys.setprofile(None)
            with pytest.raises(RuntimeError, match="reentrant"):
                file.close()

    with file_system.open(f"{directory}/file", "w", compression=compression) as file:
        file.write("buffered")
        sys.setprofile(close_file)
        file.flush()
        assert sys.getprofile() is None
    assert file_system.open(f"{directory}/file", compression=compression).read() == b"buffered"


def test_text_read_does_not_continue_after_a_failure(cluster, client, open_file, directory):
    path = f"{directory}/file"
    cluster.write_to_store(path, b"first\n" + b"x" * BEYOND_READ_AHEAD_SIZE)
    client.sync(path)
    with open_file(path, "r") as file:
        assert file.readline() == "first\n"
        with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
            file.readline()
        with pytest.raises(OSError, match="earlier read has failed"):
            file.readline()
        file.seek(0)
        assert file.readline() == "first\n"


@pytest.mark.parametrize("name", ["file.gz", "file"])
def test_decompressing_read_does_not_skip_bytes_after_a_failure(cluster, client, open_file, directory, name):
    path, data = f"{directory}/{name}", random.Random(3).randbytes(BEYOND_READ_AHEAD_SIZE)
    cluster.write_to_store(path, gzip.compress(data, 0))
    client.sync(path)
    with open_file(path, "rb", compression="gzip") as file:
        assert file.read(10) == data[:10]
        with cluster.deny_requests("GetObject", path), pytest.raises(PermissionError):
            file.read(len(data))
        with pytest.raises(OSError, match="earlier read has failed"):
            file.read(100_000)


def test_close_of_a_zip_file_system_reports_the_outcome(cluster, client, directory):
    def write_archive(data):
        archive = fsspec.filesystem("zip", mode="w", fo=f"ringcache://{directory}/archive")
        archive.pipe("member", data)
        return archive

    write_archive(b"first").close()
    with cluster.deny_requests("PutObject", directory), pytest.raises(PermissionError):
        write_archive(b"denied").close()
    with pytest.warns(RuntimeWarning, match="never closed"):
        write_archive(b"dropped")
    assert zipfile.ZipFile(client.open(f"{directory}/archive")).read("member") == b"first"


def test_zip_file_system_leaves_an_open_file_to_its_owner(client, directory):
    with client.create(f"{directory}/archive") as file:
        archive = fsspec.filesystem("zip", mode="w", fo=file)
        archive.close()
        file.write(b"trailer")
    assert client.read(f"{directory}/archive").endswith(b"trailer")


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_cleanup_in_another_thread_leaves_the_object(client, directory):
    def write_partial_file(file):
        with contextlib.closing(file):
            file.write(b"partial")
            raise KeyError

    client.write(f"{directory}/file", b"complete")
    with ThreadPoolExecutor() as executor, pytest.raises(KeyError):
        executor.submit(write_partial_file, client.create(f"{directory}/file")).result()
    assert client.read(f"{directory}/file") == b"complete"


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_transaction_leaves_out_a_discarded_file(file_system, open_file, directory, mode):
    with file_system.transaction:
        with contextlib.suppress(KeyError), open_file(f"{directory}/file", mode):
            raise KeyError
        file_system.pipe(f"{directory}/file", b"retried")
    assert file_system.cat_file(f"{directory}/file") == b"retried"


def test_handler_stores_a_file_that_another_thread_has_opened_since(client, directory):
    try:
        raise KeyError
    except KeyError:
        with ThreadPoolExecutor() as executor:
            file = executor.submit(client.create, f"{directory}/file").result()
        file.write(b"checkpoint")
        file.close()
    assert client.read(f"{directory}/file") == b"checkpoint"


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_exception_of_another_thread_that_is_raised_again_discards_the_file(client, file_system, directory):
    def write_partial_file(error):
        with contextlib.closing(client.create(f"{directory}/file")):
            raise error

    try:
        raise KeyError
    except KeyError as error:
        with ThreadPoolExecutor() as executor:
            future = executor.submit(write_partial_file, error)
    assert isinstance(future.exception(), KeyError)
    assert not file_system.exists(f"{directory}/file")


@pytest.mark.parametrize(("mode", "compression"), WRAPPINGS)
def test_file_of_a_dropped_open_file_is_stored_by_its_block(file_system, directory, mode, compression):
    path = f"{directory}/file"
    with fsspec.open("ringcache://" + path, mode, compression=compression).open() as file:
        write_text(file, mode, "new")
    assert file_system.open(path, compression=compression).read() == b"new"


def test_close_in_the_outer_handler_of_the_open_stores(client, directory):
    try:
        raise KeyError
    except KeyError:
        try:
            raise OSError
        except OSError:
            file = client.create(f"{directory}/file")
        file.write(b"checkpoint")
        file.close()
    assert client.read(f"{directory}/file") == b"checkpoint"


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_block_that_raises_the_handled_exception_again_leaves_the_object(client, directory):
    def write_results():
        with fsspec.open(f"ringcache://{directory}/file", "w") as file:
            print("partial", file=file)
            print(future.result(), file=file)

    client.write(f"{directory}/file", b"complete")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(int, "x")
    try:
        future.result()
    except ValueError:
        with pytest.raises(ValueError, match="invalid literal"):
            write_results()
    assert client.read(f"{directory}/file") == b"complete"


ARROW_EXPORT = """
import contextlib, fsspec, pyarrow.fs, sys
def open_stream():
    file_system = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fsspec.filesystem("ringcache")))
    stream = file_system.open_output_stream(sys.argv[1], compression="gzip")
    stream.write(b"partial")
    return stream
def export():
    stream = open_stream()
    raise KeyError
"""
ARROW_CALLERS = {
    "unhandled": "export()",
    "suppress": "with contextlib.suppress(KeyError): export()",
    "except": "try: export()\nexcept KeyError: pass",
    "except_as": "def run():\n try: export()\n except KeyError as error: return 1\nrun()",
    "outlives_handler": "def run():\n try: stream = open_stream(); raise KeyError\n except KeyError: pass\nrun()",
}


@pytest.mark.parametrize("caller", ARROW_CALLERS)
def test_destructor_of_an_arrow_stream_loses_no_version(client, directory, caller):
    client.write(path := f"{directory}/file", b"complete")
    program = ARROW_EXPORT + ARROW_CALLERS[caller]
    result = subprocess.run([sys.executable, "-c", program, path], capture_output=True, text=True)
    assert result.returncode == (caller == "unhandled"), result.stderr
    assert ("KeyError" in result.stderr) == (caller == "unhandled"), result.stderr
    if caller == "outlives_handler":  # The destructor's close is an ordinary one.
        assert (gzip.decompress(client.read(path)), read_retained_copies(client, path)) == (b"partial", [b"complete"])
    else:
        assert client.read(path) == b"complete"


def test_write_after_a_failed_transaction_is_stored(cluster, client, file_system, directory, monkeypatch):
    def commit_without_cleanup(transaction, commit=True):  # as fsspec 2026.2 does if a commit raises
        transaction.files.popleft().commit()

    monkeypatch.setattr(fsspec.transaction.Transaction, "complete", commit_without_cleanup)
    with cluster.deny_requests("PutObject", directory), pytest.raises(PermissionError), file_system.transaction:
        file_system.pipe(f"{directory}/first", b"1")
    file_system.pipe(f"{directory}/second", b"2")
    assert client.read(f"{directory}/second") == b"2"


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_failed_exit_of_an_exit_stack_leaves_the_object(client, directory):
    def write_file():
        with contextlib.ExitStack() as stack:
            stack.enter_context(fsspec.open(f"ringcache://{directory}/file", "wb")).write(b"partial")
            stack.callback(int, "x")

    client.write(f"{directory}/file", b"complete")
    with pytest.raises(ValueError, match="invalid literal"):
        write_file()
    assert client.read(f"{directory}/file") == b"complete"


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
@pytest.mark.parametrize("mode", ["wb", "wt"])
@pytest.mark.parametrize("is_opened_in_thread", [False, True])
def test_cleanup_of_a_coroutine_in_another_thread_loses_no_version(
    client, file_system, directory, mode, is_opened_in_thread
):
    async def write_file(text, error=None):
        open_file = functools.partial(file_system.open, f"{directory}/file", mode)
        file = await asyncio.to_thread(open_file) if is_opened_in_thread else open_file()
        try:
            write_text(file, mode, text)
            if error:
                raise error
        finally:
            await asyncio.to_thread(file.close)

    asyncio.run(write_file("complete"))
    with pytest.raises(KeyError):
        asyncio.run(write_file("partial", KeyError()))
    outcome = client.read(f"{directory}/file"), read_retained_copies(client, f"{directory}/file")
    # With the open in another thread too, the exception can have preceded it.
    assert outcome == ((b"partial", [b"complete"]) if is_opened_in_thread else (b"complete", []))


def test_cleanup_that_another_thread_runs_through_a_function_keeps_the_previous_version(client, directory):
    async def write_partial_file():
        file = client.create(path)
        try:
            file.write(b"partial")
            raise KeyError
        finally:
            await asyncio.to_thread(lambda: file.close())

    client.write(path := f"{directory}/file", b"complete")
    with pytest.raises(KeyError):
        asyncio.run(write_partial_file())
    assert (client.read(path), read_retained_copies(client, path)) == (b"partial", [b"complete"])


@pytest.mark.parametrize("is_opened_in_thread", [False, True])
def test_handler_of_a_coroutine_stores_its_own_file(client, directory, is_opened_in_thread):
    async def write_checkpoint():
        try:
            raise KeyError
        except KeyError:
            file = await asyncio.to_thread(client.create, path) if is_opened_in_thread else client.create(path)
            file.write(b"checkpoint")
            await asyncio.to_thread(file.close)

    path = f"{directory}/file"
    asyncio.run(write_checkpoint())
    assert client.read(path) == b"checkpoint"


@pytest.mark.parametrize("compression", sorted(filter(None, fsspec.available_compressions())))
def test_empty_compressed_file_is_readable(open_file, directory, compression):
    with open_file(f"{directory}/file", "wb", compression=compression):
        pass
    with open_file(f"{directory}/file", "rb", compression=compression) as file:
        assert file.read() == b""


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_transaction_leaves_out_every_file_of_a_failed_block(file_system, directory):
    contents = {f"{directory}/{name}": b"complete" for name in ("first", "second")}
    file_system.pipe(contents)
    open_files = fsspec.open_files(["ringcache://" + path for path in contents], "wb")
    with file_system.transaction, contextlib.suppress(KeyError), open_files as files:
        for file in files:
            file.write(b"partial")
        raise KeyError
    assert file_system.cat(list(contents)) == contents


@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_transaction_that_ends_in_cleanup_stores_no_open_file(file_system, open_file, directory, mode):
    def write_files():
        file_system.start_transaction()
        try:
            file_system.pipe(f"{directory}/first", b"new")
            file = (opened := open_file(f"{directory}/second", mode)).__enter__()
            write_text(file, mode, "partial")
            raise KeyError(opened)
        finally:
            file_system.end_transaction()

    contents = {f"{directory}/{name}": b"complete" for name in ("first", "second")}
    file_system.pipe(contents)
    with pytest.raises(ValueError, match="still open"):
        write_files()
    assert file_system.cat(list(contents)) == contents


def test_transaction_that_ends_in_a_handler_stores_closed_files(file_system, open_file, directory):
    file_system.start_transaction()
    with open_file(f"{directory}/file", "w") as file:
        file.write("new")
    try:
        raise KeyError
    except KeyError:
        file_system.end_transaction()
    assert file_system.cat_file(f"{directory}/file") == b"new"


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
@pytest.mark.parametrize("compression", [None, "gzip", "zip"])
def test_every_text_wrapper_writes_one_byte_order_mark(file_system, open_file, directory, encoding, compression):
    with open_file(directory + "/opened", "w", encoding=encoding, compression=compression) as file:
        file.write("Ä")
    binary_file = file_system.open(directory + "/wrapped", "wb", compression=compression)
    with io.TextIOWrapper(binary_file, encoding=encoding) as file:
        file.write("Ä")
    for name in ("opened", "wrapped"):
        assert file_system.open(f"{directory}/{name}", compression=compression).read() == "Ä".encode(encoding)


def test_compressed_text_that_is_appended_has_one_byte_order_mark(client, open_file, directory):
    for _ in range(2):
        with open_file(directory + "/file", "a", encoding="utf-16", compression="gzip") as file:
            file.write("Ä")
    assert gzip.decompress(client.read(directory + "/file")) == "ÄÄ".encode("utf-16")


def test_pandas_reads_its_utf16(directory):
    url, frame = f"ringcache://{directory}/table.csv", pandas.DataFrame({"name": ["Zoë"]})
    frame.to_csv(url, encoding="utf-16", index=False)
    pandas.testing.assert_frame_equal(pandas.read_csv(url, encoding="utf-16"), frame)


@pytest.mark.parametrize(("mode", "compression"), WRAPPINGS)
def test_streamed_file_is_not_seekable(open_file, directory, mode, compression):
    with open_file(directory + "/file", mode, compression=compression) as file:
        assert not file.seekable()


@pytest.mark.xfail(raises=AssertionError, reason="an abandoned file gets the same calls")
@pytest.mark.filterwarnings("ignore:the write of .* was discarded")
def test_file_that_only_its_finalizer_closes_is_stored(file_system, directory):
    file_system.open(directory + "/file", "wb").write(b"whole")
    assert file_system.exists(directory + "/file")
