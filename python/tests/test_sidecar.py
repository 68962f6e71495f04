"""Each test runs a new interpreter, whose only child process is its sidecar."""

import re
import subprocess
import sys
import textwrap

import pytest

import ringcache

PRELUDE = """
import gc, os, signal, sys
import psutil, pytest, ringcache
client, path = ringcache.Client(), sys.argv[1]
client.write(path, b"first")
(sidecar,) = psutil.Process().children()
"""


@pytest.fixture
def run_program(cluster, directory):
    def run_and_read_file(source, expected_exit_code=0, expected_errors=""):
        """The sidecar inherits standard error, so this returns only after the sidecar has exited too."""
        command = [sys.executable, "-c", PRELUDE + textwrap.dedent(source), f"{directory}/file"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, start_new_session=True)
        assert re.fullmatch(expected_errors, result.stderr), result.stderr
        assert result.returncode == expected_exit_code
        return cluster.read_from_store(f"{directory}/file")

    return run_and_read_file


def test_fork_inherits_readers_but_not_writers(run_program):
    source = """
        reader, writer = client.open(path), client.create(path)
        writer.write(b"parent")
        if os.fork() == 0:
            assert reader.read() == b"first" and not psutil.Process().children()
            with pytest.raises(ValueError, match="fork"):
                writer.close()
            sys.exit()
        assert os.wait()[1] == 0
        assert reader.read() == client.read(path) == b"first"
        writer.close()
    """
    assert run_program(source) == b"parent"


def test_both_sides_of_a_fork_finish_a_sequential_read(run_program):
    source = """
        data = os.urandom(6 << 20)
        client.write(path, data)
        reader = client.open(path)
        head = b"".join(reader.read(10_000) for _ in range(300))
        is_child = os.fork() == 0
        assert head + reader.read() == data
        assert is_child or os.wait()[1] == 0
    """
    assert len(run_program(source)) == 6 << 20


def test_fork_outlives_its_parent(run_program):
    source = """
        read_end, write_end = os.pipe()
        if os.fork() == 0:
            os.close(write_end)
            os.read(read_end, 1)
            client.write(path, b"child")
    """
    assert run_program(source) == b"child"


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGTERM", "SIGUSR1"])
def test_write_after_a_signal_to_the_process_group(run_program, signal_name):
    source = f"""
        writer = client.create(path)
        signal.signal(signal.{signal_name}, lambda *_: writer.write(b"checkpoint"))
        os.killpg(0, signal.{signal_name})
        writer.close()
    """
    assert run_program(source) == b"checkpoint"


def test_killed_process_stores_no_partial_file(run_program):
    source = """
        writer = client.create(path)
        writer.write(bytes(10 << 20))
        os.kill(os.getpid(), signal.SIGKILL)
    """
    assert run_program(source, expected_exit_code=-9) == b"first"


def test_killed_sidecar_is_replaced(run_program):
    source = """
        reader, writer = client.open(path), client.create(path)
        sidecar.kill()
        sidecar.wait()
        with pytest.raises(ringcache.InternalError):
            writer.write(bytes(1 << 20))
        with pytest.raises(ValueError, match="failed earlier"):
            writer.close()
        client.write(path, reader.read() + b" second")
    """
    assert run_program(source) == b"first second"


def test_interrupted_call_does_not_answer_the_next(run_program):
    source = """
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        sidecar.suspend()
        os.waitpid(sidecar.pid, os.WUNTRACED)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            client.read(path, 0, 1)
        sidecar.resume()
        client.write(path, client.read(path, 1))
    """
    assert run_program(source) == b"irst"


OPENERS = {
    "binary": "writer = client.create(path); writer.write(b'partial')",
    "text": "writer = file_system.open(path, 'w'); writer.write('partial')",
    "gzip": "writer = file_system.open(path, 'wb', compression='gzip'); writer.write(b'partial')",
    "wrapper": "writer = io.TextIOWrapper(client.create(path)); writer.write('partial')",
    "gzip wrapper": "writer = io.TextIOWrapper(file_system.open(path, 'wb', compression='gzip')); writer.write('x')",
    "finalizer": "writer = Owner(); writer.file = client.create(path); writer.file.write(b'partial')",
}


@pytest.mark.parametrize(
    "ending", ["del writer", "", "writer.cycle = writer; del writer; gc.collect()", "writer.cycle = writer"]
)
@pytest.mark.parametrize("opener", OPENERS)
def test_unclosed_writer_is_discarded_with_a_warning(run_program, opener, ending):
    source = f"""
        import fsspec, io
        class Owner:
            def __del__(self):
                self.file.close()
        file_system = fsspec.filesystem("ringcache")
        {OPENERS[opener]}
        {ending}
    """
    warning = r"[^\n]*RuntimeWarning: the write of [^\n]* was discarded, because it was never closed\n(  [^\n]*\n)?"
    assert run_program(source, expected_errors=warning) == b"first"


def test_close_in_a_signal_handler_during_a_write_is_refused(run_program):
    source = """
        writer = client.create(path)
        def close_writer(*_):
            sidecar.resume()
            writer.close()
        signal.signal(signal.SIGALRM, close_writer)
        sidecar.suspend()
        os.waitpid(sidecar.pid, os.WUNTRACED)
        with pytest.raises(RuntimeError, match="reentrant"):
            signal.setitimer(signal.ITIMER_REAL, 0.5)
            writer.write(bytes(1 << 20))
        with pytest.raises(ValueError, match="failed earlier"):
            writer.close()
    """
    assert run_program(source) == b"first"


def test_fork_uses_a_reader_that_a_thread_is_reading(run_program):
    source = """
        import threading, time, warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        reader = client.open(path)
        sidecar.suspend()
        os.waitpid(sidecar.pid, os.WUNTRACED)
        thread = threading.Thread(target=reader.read, args=[2])
        thread.start()
        while sys._current_frames()[thread.ident].f_code.co_name != "_read_fields":
            time.sleep(0.01)
        if (child_pid := os.fork()) == 0:
            signal.alarm(30)
            client.write(path + "-child", reader.read())
            sys.exit()
        sidecar.resume()
        assert os.waitpid(child_pid, 0)[1] == 0
        client.write(path, client.read(path + "-child") + reader.read())
    """
    assert run_program(source) == b"firstrst"


def test_call_after_a_failed_call_starts_a_new_sidecar(run_program):
    source = """
        for _ in range(100):
            writer = client.create(path)
            client._sidecar._process.kill()
            with pytest.raises(ringcache.InternalError):
                while True:
                    writer.write(bytes(1 << 20))
            assert client.read(path) == b"first"
    """
    assert run_program(source) == b"first"


def test_rm_works_at_exit(run_program):
    source = """
        import atexit, fsspec
        file_system = fsspec.filesystem("ringcache")
        atexit.register(lambda: (file_system.rm(path), file_system.pipe(path, b"recreated", mode="create")))
    """
    assert run_program(source) == b"recreated"


@pytest.mark.parametrize(
    ("ending", "exit_code", "expected"),
    [
        ("writer.commit(); sys.exit(0)", 0, b"second"),
        ("sys.exit(0)", 1, b"first"),
        ("sys.exit()", 1, b"first"),
        ("exit_after_interrupt()", 1, b"first"),
        ("sys.exit(3)", 3, b"first"),
        ("signal.signal(signal.SIGTERM, lambda *_: sys.exit(0)); signal.raise_signal(signal.SIGTERM)", 1, b"first"),
        ("signal.signal(signal.SIGTERM, exit_once); signal.raise_signal(signal.SIGTERM)", 1, b"first"),
    ],
)
def test_close_during_an_exit(run_program, ending, exit_code, expected):
    source = f"""
        def exit_after_interrupt():
            try:
                raise KeyboardInterrupt
            except KeyboardInterrupt:
                sys.exit(0)
        def exit_once(number, frame):
            signal.signal(number, signal.SIG_DFL)
            sys.exit(0)
        writer = client.create(path)
        try:
            writer.write(b"second")
            {ending}
        finally:
            writer.close()
    """
    assert run_program(source, exit_code, "(?s).*was discarded.*" if expected == b"first" else "") == expected


@pytest.mark.parametrize(
    ("block", "exit_code", "expected"),
    [
        ("with file_system.open(path, 'wb') as file: file.write(b'second'); sys.exit(0)", 1, b"first"),
        ("with file_system.open(path, 'w') as file: file.write('second'); sys.exit()", 1, b"first"),
        ("with file_system.open(path, 'w') as file: file.write('second'); file.close(); sys.exit(0)", 0, b"second"),
        ("with file_system.open(path, 'wb') as file: file.discard(); sys.exit(0)", 0, b"first"),
        ("with file_system.open(path, 'wb') as file: sys.exit(3)", 3, b"first"),
        ("with file_system.transaction: file_system.pipe(path, b'second'); sys.exit(0)", 1, b"first"),
        ("with file_system.open(path, 'ab') as file: file.write(b'!'); sys.exit(0)", 1, b"first"),
        ("with file_system.open(path, 'ab') as f: f.write(b'!'); os.wait() if os.fork() else sys.exit()", 0, b"first!"),
        ("with file_system.transaction: sys.exit(0)", 0, b"first"),
        ("with client.create(path) as file: file.write(b'%d' % os.wait()[1]) if os.fork() else sys.exit(0)", 0, b"0"),
    ],
)
def test_exit_inside_a_block(run_program, block, exit_code, expected):
    source = f"""
        import contextlib, fsspec, os, warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        file_system = fsspec.filesystem("ringcache")
        with contextlib.suppress(Exception):
            {block}
    """
    assert run_program(source, exit_code, "(?s).*is not stored.*" if exit_code == 1 else "") == expected


@pytest.mark.parametrize(("first_field", "version"), [(b"delete_batch", 1), (b"1000", 1000)])
def test_other_protocol_version_is_refused(client, directory, monkeypatch, first_field, version):
    """A running job gets a newer sidecar after an upgrade in place. Version 1 sends its operation first."""
    client.write(path := directory + "/file", b"data")
    message = f"protocol version {version}, but .* has version {ringcache._sidecar._PROTOCOL_VERSION.decode()}: restart"
    with monkeypatch.context() as patch:
        patch.setattr(ringcache._sidecar, "_PROTOCOL_VERSION", first_field)
        with pytest.raises(ringcache.RingcacheError, match=message):
            client.delete(path)
    assert client.read(path) == b"data"


PIPELINED_WRITE = """
        buffer, writer = bytearray(1 << 20), client.create(path)
        for index in range(20):  # The last response is still unread.
            buffer[:] = bytes([index]) * ((1 << 20) + index % 3 - 1)
            writer.write(buffer)
        buffer.clear()
"""


def test_pipelined_write_survives_reuse_of_its_buffer_and_a_fork(run_program):
    ending = """
        if os.fork() == 0:
            with pytest.raises(ValueError, match="fork"):
                writer.write(bytes(1 << 20))
            sys.exit()
        assert os.wait()[1] == 0
        writer.close()
    """
    expected = b"".join(bytes([index]) * ((1 << 20) + index % 3 - 1) for index in range(20))
    assert run_program(PIPELINED_WRITE + ending) == expected


@pytest.mark.parametrize(
    "failure",
    [
        "sidecar.kill(); writer.close()",
        # The alarm interrupts a message that the stopped sidecar cannot take.
        "sidecar.suspend(); signal.setitimer(signal.ITIMER_REAL, 0.2); writer.write(bytes(32 << 20))",
    ],
)
def test_failed_pipelined_write_stores_nothing(run_program, failure):
    ending = f"""
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with pytest.raises((ringcache.InternalError, KeyboardInterrupt)):
            {failure}
        sidecar.resume()
        with pytest.raises(ValueError, match="failed earlier"):
            writer.commit()
    """
    assert run_program(PIPELINED_WRITE + ending) == b"first"


def test_refused_part_fails_a_pipelined_write(cluster, client, directory):
    with (
        cluster.inject_store_fault(kind="error", status=403, operations=["UploadPart"], prefix=directory, skip=1),
        pytest.raises(PermissionError),
        client.create(f"{directory}/file") as writer,
    ):
        writer.writelines([bytes(1 << 20)] * 20)
    assert "Contents" not in cluster.store.list_objects_v2(Bucket="sample", Prefix=directory.split("/")[1])
