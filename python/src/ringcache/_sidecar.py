"""The child process that runs the Go client, and sessions with it. Go package `sidecar` defines the messages."""

import errno
import io
import os
import select
import socket
import struct
import subprocess
import threading
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from ._errors import InternalError, decode_error, report_local_failure

_BINARY = Path(__file__).parent / "bin" / "ringcache"
_PROTOCOL_VERSION = b"2"  # protocolVersion in Go package `sidecar`
_READ_BUFFER_SIZE = 64 << 10
_SEND_BUFFER_SIZE = 4 << 20  # sendBufferSize in Go package `sidecar`
_EXIT_TIMEOUT_MILLISECONDS = 5000


def _wait_for_disconnect_error(control: socket.socket) -> InternalError:
    """A dying sidecar closes its sessions before `control`. The wait lets the next call see that it is gone."""
    _has_peer_closed(control, _EXIT_TIMEOUT_MILLISECONDS)
    return InternalError(errno.EIO, "the connection to the ringcache sidecar process was lost")


class Session:
    """A socket that carries one request at a time.

    As a context manager, it returns to the sidecar's pool. After an exception it closes instead, which cancels the
    request and aborts an open write.
    """

    def __init__(self, connection: socket.socket, control: socket.socket, pool: list["Session"]) -> None:
        self._socket, self._control = connection, control
        self._reader = io.BufferedReader(io.FileIO(connection.fileno(), closefd=False), _READ_BUFFER_SIZE)
        self._pool = pool
        self._unread_chunk_size = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is None:
            self.release()
        else:
            self.close()

    def release(self) -> None:
        """Return the session, whose last response has been read in full, to the pool."""
        if not self.is_closed:
            self._pool.append(self)

    def close(self) -> None:
        self._socket.close()

    __del__ = close

    @property
    def is_closed(self) -> bool:
        return self._socket.fileno() < 0

    def _check_open(self) -> None:
        if self.is_closed:
            raise ValueError("the operation has failed earlier, or was started before a fork")

    def send_request(self, fields: Sequence[bytes | bytearray | memoryview]) -> None:
        """A last field that is a memoryview is sent without a copy."""
        self._check_open()
        fields = [_PROTOCOL_VERSION, *fields]
        header = struct.pack(f"<{1 + len(fields)}I", len(fields), *map(len, fields))
        view = fields.pop() if isinstance(fields[-1], memoryview) else None
        try:
            self._socket.sendall(b"".join([header, *fields]), socket.MSG_NOSIGNAL)
            if view:
                self._socket.sendall(view, socket.MSG_NOSIGNAL)
        except ConnectionError as error:
            raise _wait_for_disconnect_error(self._control) from error

    def _read_fields(self, lengths: Sequence[int]) -> list[bytes]:
        try:
            fields = list(map(self._reader.read, lengths))
        except ConnectionError as error:
            raise _wait_for_disconnect_error(self._control) from error
        if sum(map(len, fields)) != sum(lengths):
            raise _wait_for_disconnect_error(self._control)
        return fields

    def _receive_lengths(self, path: str | None) -> tuple[int, ...]:
        """Read a message up to its error field, raise that if it is set, and return the other fields' lengths."""
        self._check_open()
        field_count = int.from_bytes(self._read_fields([4])[0], "little")
        lengths = struct.unpack(f"<{field_count}I", self._read_fields([4 * field_count])[0])
        if lengths[0]:
            raise decode_error(self._read_fields(lengths[:1])[0], path)
        return lengths[1:]

    def receive_fields(self, path: str | None = None) -> list[bytes]:
        """Return the next message. `path` is the file name for its error."""
        return self._read_fields(self._receive_lengths(path))

    def call(self, fields: Sequence[bytes | bytearray | memoryview], path: str | None) -> list[bytes]:
        self.send_request(fields)
        return self.receive_fields(path)

    def receive_chunks(self, buffer: memoryview, path: str) -> None:
        """Fill `buffer` with the next bytes of a response that has one chunk per message."""
        while buffer:
            if not self._unread_chunk_size:
                (self._unread_chunk_size,) = self._receive_lengths(path)
            size = min(len(buffer), self._unread_chunk_size)
            if self._reader.readinto(buffer[:size]) != size:
                raise _wait_for_disconnect_error(self._control)
            buffer, self._unread_chunk_size = buffer[size:], self._unread_chunk_size - size


class Sidecar:
    """A process that starts on first use, is shared with forks, and exits after the last of its users."""

    def __init__(self, variables: dict[str, str]) -> None:
        self._variables = variables
        self._control: socket.socket | None = None
        self.reset_process_state()

    def reset_process_state(self) -> None:
        self._lock = threading.RLock()
        self._pool: list[Session] = []

    def acquire_session(self) -> Session:
        with self._lock:
            if self._control is None or _has_peer_closed(self._control):
                self._control, self._pool = self._start_process(), []
            if self._pool:
                return self._pool.pop()
            local, remote = _create_socket_pair()
            _close_on_fork.add(local)
            local.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_SIZE)
            with remote:
                try:
                    socket.send_fds(self._control, [b"\0"], [remote.fileno()])
                except ConnectionError as error:
                    local.close()
                    raise _wait_for_disconnect_error(self._control) from error
            return Session(local, self._control, self._pool)

    def _start_process(self) -> socket.socket:
        local, remote = _create_socket_pair()
        environment = {name: value for name, value in os.environ.items() if not _is_setting(name)} | self._variables
        command = [str(_BINARY), "sidecar"]
        if (environment.get("RINGCACHE_TLS"), environment.get("RINGCACHE_TLS_CA")) == ("False", ""):
            command.append("--tls-ca=")  # An empty variable does not override the configuration file.
        with remote, report_local_failure(None):
            self._process = subprocess.Popen(command, stdin=remote.fileno(), stdout=subprocess.DEVNULL, env=environment)
        return local

    def call(self, fields: Sequence[bytes], path: str | None = None) -> list[bytes]:
        with self.acquire_session() as session:
            return session.call(fields, path)


def _create_socket_pair() -> tuple[socket.socket, socket.socket]:
    local, remote = socket.socketpair()
    _close_on_fork.add(remote)
    local.settimeout(None)  # overrides socket.setdefaulttimeout
    return local, remote


def _has_peer_closed(control: socket.socket, timeout_milliseconds: int = 0) -> bool:
    poller = select.poll()
    poller.register(control, select.POLLHUP)
    return bool(poller.poll(timeout_milliseconds))


def _is_setting(variable_name: str) -> bool:
    return variable_name.startswith(("RINGCACHE_", "AWS_"))


def get_sidecar(overrides: dict[str, str]) -> Sidecar:
    """Return the one sidecar for the settings in the current environment and in `overrides`."""
    variables = {name: os.environ[name] for name in os.environ if _is_setting(name)} | overrides
    return _sidecars.setdefault(frozenset(variables.items()), Sidecar(variables))


def _reset_after_fork() -> None:
    for inherited in list(_close_on_fork):
        inherited.close()
    for sidecar in _sidecars.values():
        sidecar.reset_process_state()


_sidecars: dict[frozenset[tuple[str, str]], Sidecar] = {}
_close_on_fork: weakref.WeakSet[socket.socket] = weakref.WeakSet()
os.register_at_fork(after_in_child=_reset_after_fork)
