"""Starts and signals the processes of one machine. Their IDs are in files, so that a later command finds them."""

import contextlib
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path

from plan import ACCESS_KEY_ID, BUCKET, CONTROL_BUCKET, Worker, load_plan

URL_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_url(url: str, timeout: float) -> bytes | None:
    """Return the body of a successful response, or None."""
    try:
        with URL_OPENER.open(url, timeout=timeout) as response:
            return bytes(response.read())
    except (OSError, HTTPException):
        return None


def sleep_until(deadline: float) -> None:
    time.sleep(max(deadline - time.time(), 0))


def wait_until(is_met: Callable[[], object], timeout: float) -> bool:
    deadline = time.time() + timeout
    while not is_met():
        if time.time() > deadline:
            return False
        time.sleep(0.05)
    return True


def read_process_fields(pid: int) -> list[str] | None:
    """Return the fields of /proc/PID/stat from the state on, or None if the process has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" and fields[17] == "1" else fields  # A zombie's other threads still hold its ports.


class Machine:
    def __init__(self, plan_directory: Path, binary: Path, role: str, index: int, data_directory: Path) -> None:
        self.plan, self.plan_directory, self.binary = load_plan(plan_directory), plan_directory, binary
        self.role, self.index, self.data_directory = role, index, data_directory
        self.name, self.host = f"{role}-{index}", self.plan.hosts[role][index]
        # In a rehearsal, each machine is one loopback address. Profiles are served only to a loopback address.
        is_loopback = self.host.startswith("127.")
        self.listen_host, self.local_host = (self.host, self.host) if is_loopback else ("0.0.0.0", "127.0.0.1")
        self.store_url = f"http://{self.local_host}:{self.plan.frontend_port}"
        self.workers = self.plan.list_workers(index) if role == "worker" else []

    def get_admin_url(self, worker: Worker) -> str:
        return f"http://{self.local_host}:{worker.admin_port}"

    def start_process(self, name: str, arguments: list[str], **variables: str) -> subprocess.Popen[bytes]:
        """Start the binary, with its standard output in NAME.out and its log in NAME.log."""
        environment = {key: value for key, value in os.environ.items() if not key.startswith(("AWS_", "RINGCACHE_"))}
        environment |= {"AWS_ACCESS_KEY_ID": ACCESS_KEY_ID, "AWS_SECRET_ACCESS_KEY": self.plan.secret, "TZ": "UTC"}
        environment |= {"AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", **variables}
        path = self.data_directory / name
        with path.with_suffix(".out").open("ab") as output, path.with_suffix(".log").open("ab") as log:
            command = [str(self.binary), *arguments, "--log-format=json"]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=log, env=environment)
        path.with_suffix(".new").write_text(str(process.pid))
        path.with_suffix(".new").replace(path.with_suffix(".pid"))
        return process

    def get_pid(self, name: str) -> int:
        return int((self.data_directory / f"{name}.pid").read_text())

    def list_pids(self) -> dict[str, int]:
        return {path.stem: self.get_pid(path.stem) for path in self.data_directory.glob("*.pid")}

    def is_running(self, name: str) -> bool:
        return read_process_fields(self.get_pid(name)) is not None

    def send_signal(self, name: str, number: signal.Signals) -> None:
        """Signal a process, unless it has exited: another program may have its ID by now."""
        pid = self.get_pid(name)
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/fd/2").samefile(self.data_directory / f"{name}.log"):
                os.kill(pid, number)

    def start_worker(self, worker: Worker) -> None:
        certificate = self.plan_directory / f"machine-{self.index}"
        flags = {
            "id": worker.name,
            "zone": f"zone-{worker.zone}",
            "data-dir": self.data_directory / worker.name,
            "disk-limit": 0,
            "memory-limit": self.plan.memory_limit,
            "store-endpoint": self.store_url,
            "store-name": "emulator",
            "control": f"s3://{CONTROL_BUCKET}/",
            "advertise-host": self.host,
            "s3-listen": f"{self.listen_host}:{worker.s3_port}",
            "native-listen": f"{self.listen_host}:{worker.native_port}",
            "admin-listen": f"{self.listen_host}:{worker.admin_port}",
            "tls-ca": self.plan_directory / "authority.pem",
            "tls-cert": certificate.with_suffix(".pem"),
            "tls-key": certificate.with_suffix(".key"),
        }
        arguments = ["worker", *format_flags(flags), *self.plan.worker_flags]
        self.start_process(worker.name, arguments, GOMAXPROCS=str(self.plan.worker_threads))

    def start_servers(self, timeout: float) -> None:
        """Start a shard, or else a frontend and, once all shards answer it, the machine's workers."""
        self.data_directory.mkdir(parents=True)
        shard_hosts = self.plan.hosts["shard"]
        if self.role == "shard":
            port = self.plan.shard_port
            arguments = [f"--shard={self.index}/{len(shard_hosts)}", f"--data-dir={self.data_directory / 'store'}"]
            arguments += [f"--bucket={BUCKET}", f"--bucket={CONTROL_BUCKET}"]
        else:
            port = self.plan.frontend_port
            arguments = ["--shards=" + ",".join(f"{host}:{self.plan.shard_port}" for host in shard_hosts)]
        self.start_process("emulator", ["emulator", f"--listen={self.listen_host}:{port}", *arguments])
        if not wait_until(lambda: fetch_url(f"http://{self.local_host}:{port}/_emulator/stats", 10), timeout):
            log = (self.data_directory / "emulator.log").read_text()[-300:]
            raise TimeoutError(f"the store has not answered within {timeout} s; the emulator's log ends with {log!r}")
        for worker in self.workers:
            self.start_worker(worker)

    def kill_processes(self) -> None:
        for name in self.list_pids():
            self.send_signal(name, signal.SIGKILL)


def format_flags(flags: dict[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in flags.items()]
