"""Reads the kernel's counters and the workers' metrics, and times the network."""

import os
import re
import socket
import socketserver
import time
from collections import Counter
from pathlib import Path

from machine import fetch_url, read_process_fields

TICKS_PER_SECOND, PAGE_SIZE = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Histograms keep their sums and counts. The figures by key and prefix would double a result's size.
METRIC_PATTERN = re.compile(
    r"^(?:ringcache_(?!key_|prefix_|\w+_bucket\{)"
    r"|(?=process_(?:cpu|open_fds|resident)|go_goroutines|go_cpu_classes_gc_total|go_memstats_heap_inuse))"
    r"(.+) (-?[0-9][0-9.e+-]*)$",
    re.MULTILINE,
)
ECHO_LENGTH, ECHO_TIMEOUT = 96, 3


def fetch_metrics(admin_url: str, timeout: float) -> dict[str, float] | None:
    """Return a worker's metrics, without the prefix ringcache_, or None if it does not answer."""
    body = fetch_url(admin_url + "/metrics", timeout)
    return None if body is None else {name: float(value) for name, value in METRIC_PATTERN.findall(body.decode())}


def read_kernel_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]
    values = {
        f"cpu_{state}_seconds": int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=False)
    }
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, counts = line.split(":")
        values[f"packets_{interface.strip()}"] = int(counts.split()[1]) + int(counts.split()[9])
    names, counts_of_tcp = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    for name in ("RetransSegs", "CurrEstab"):
        values[f"tcp_{name}"] = int(counts_of_tcp[names.index(name)])
    memory_fields = Path("/proc/meminfo").read_text().split()
    values["available_bytes"] = 1024 * int(memory_fields[memory_fields.index("MemAvailable:") + 1])
    return values


class ProcessCounters:
    """Sums the CPU time and memory of processes by the first word of their names. CPU time outlasts an exit."""

    def __init__(self) -> None:
        self._ticks: dict[tuple[str, int], int] = {}

    def read_counters(self, pids: dict[str, int]) -> dict[str, float]:
        counts: Counter[str] = Counter()
        for name, pid in pids.items():
            if fields := read_process_fields(pid):
                kind = name.partition("-")[0]
                self._ticks[f"{kind}_user_seconds", pid] = int(fields[11])
                self._ticks[f"{kind}_system_seconds", pid] = int(fields[12])
                counts[f"{kind}_resident_bytes"] += int(fields[21]) * PAGE_SIZE
        for (name, _), ticks in self._ticks.items():
            counts[name] += ticks
        return {name: count / TICKS_PER_SECOND if "seconds" in name else count for name, count in counts.items()}


class EchoHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while message := self.request.recv(ECHO_LENGTH):
            self.request.sendall(message)


def serve_echo(host: str, port: int) -> None:
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer((host, port), EchoHandler).serve_forever()


class EchoClient:
    def __init__(self, host: str, port: int) -> None:
        self._address = (host, port)
        self._connection: socket.socket | None = None

    def time_round_trip(self) -> float | None:
        """Return the milliseconds of one exchange on an open connection, or None if it fails."""
        try:
            self._connection = self._connection or socket.create_connection(self._address, ECHO_TIMEOUT)
            sent_at = time.monotonic()
            self._connection.sendall(bytes(ECHO_LENGTH))
            if self._connection.recv(ECHO_LENGTH):
                return round(1000 * (time.monotonic() - sent_at), 1)
        except OSError:
            pass
        self._connection = None
        return None
