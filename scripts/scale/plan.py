"""The description of a run that all machines share: hosts, ports, sizes, phases and credentials."""

import dataclasses
import json
import math
import secrets
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

ZONE_COUNT = 3
BUCKET, CONTROL_BUCKET, ACCESS_KEY_ID = "ringcache", "ringcache-control", "scale"
# The tenth follows the steady phase, and the zone the mildest fault, so that neither starts with a backlog.
DEFAULT_PHASES = (
    "cold:60,steady:300,tenth:25,rejoin:20,slow:40,rolling:35,zone:60,return:30,"
    "clients-10:25,clients-35:20,clients-100:25"
)
PHASE_NAMES = ("cold", "steady", "tenth", "rejoin", "slow", "rolling", "zone", "return")
# In the phase clients-N, the light clients send N% of the rate, and the busy clients the rest.
LIGHT_PHASE_PREFIX = "clients-"
# The light clients fetch the ring, one after another, in the seconds before their first phase.
LIGHT_LEAD_TIME = 15


class Phase(NamedTuple):
    """start and end are seconds after the start of the load."""

    name: str
    start: int
    end: int

    @property
    def light_fraction(self) -> float:
        return int(self.name.removeprefix(LIGHT_PHASE_PREFIX)) / 100 if self.name not in PHASE_NAMES else 0


class Worker(NamedTuple):
    name: str
    machine_index: int
    host: str
    zone: int
    s3_port: int
    native_port: int
    admin_port: int


@dataclass(frozen=True)
class Plan:
    """hosts has the addresses of each role: shard, worker, generator and verifier. The other fields are flags."""

    hosts: dict[str, list[str]]
    phase_list: str
    base_port: int
    workers_per_machine: int
    worker_threads: int
    memory_limit: str
    worker_flags: list[str]
    files: int
    rate: int
    callers: int
    light_clients: int
    run_id: str = dataclasses.field(default_factory=lambda: secrets.token_hex(4))
    secret: str = dataclasses.field(default_factory=lambda: secrets.token_hex(16))

    @property
    def frontend_port(self) -> int:
        return self.base_port

    @property
    def shard_port(self) -> int:
        return self.base_port + 1

    @property
    def echo_port(self) -> int:
        return self.base_port + 2

    @property
    def duration(self) -> int:
        return self.list_phases()[-1].end

    def list_phases(self) -> list[Phase]:
        phases: list[Phase] = []
        for text in self.phase_list.split(","):
            name, _, seconds = text.partition(":")
            percent = name.removeprefix(LIGHT_PHASE_PREFIX)
            is_known = name in PHASE_NAMES or (percent != name and percent.isdigit() and int(percent) <= 100)
            if not is_known or not seconds.isdigit() or int(seconds) < 5 or name in (phase.name for phase in phases):
                raise ValueError(
                    f"--phases has {text!r}, expected distinct NAME:SECONDS of at least 5 s: {DEFAULT_PHASES}"
                )
            start = phases[-1].end if phases else 0
            phases.append(Phase(name, start, start + int(seconds)))
        return phases

    def get_generator_start(self, name: str) -> int:
        """Return the second at which the process busy or light-N starts its clients."""
        if name == "busy":
            return 0
        return next(phase.start for phase in self.list_phases() if phase.light_fraction) - LIGHT_LEAD_TIME

    def list_workers(self, machine_index: int | None = None) -> list[Worker]:
        """Return the workers of one machine, or of all. A zone is a third of the consecutive machines."""
        hosts, ports = self.hosts["worker"], range(self.base_port + 10, 1 << 16, 3)[: self.workers_per_machine]
        return [
            Worker(f"worker-{index}-{slot}", index, host, index * ZONE_COUNT // len(hosts), port, port + 1, port + 2)
            for index, host in enumerate(hosts)
            if machine_index in (None, index)
            for slot, port in enumerate(ports)
        ]

    def list_targets(self, phase_name: str) -> list[Worker]:
        """Return the workers that the fault of a phase affects."""
        workers = self.list_workers()
        match phase_name:
            case "tenth" | "rejoin":
                machine_count = len(self.hosts["worker"])
                return [worker for worker in workers if (machine_count - 1 - worker.machine_index) % 10 == 0][
                    -math.ceil(len(workers) / 10) :
                ]
            case "zone" | "return":
                return [worker for worker in workers if worker.zone == ZONE_COUNT - 1]
            case "slow":
                return self.list_workers(0)
            case "rolling":
                return workers[self.workers_per_machine :: self.workers_per_machine][:7]
        return []


def load_plan(directory: Path) -> Plan:
    return Plan(**json.loads((directory / "plan.json").read_text()))


def save_plan(plan: Plan, directory: Path) -> None:
    """Write plan.json, a certificate authority, and a certificate for each machine with workers."""
    if plan.list_phases()[0].name != "cold" or len(plan.hosts["worker"]) < ZONE_COUNT:
        raise ValueError(f"expected --phases to begin with cold, and at least {ZONE_COUNT} hosts in --workers")
    directory.mkdir(mode=0o700, parents=True)
    (directory / "plan.json").write_text(json.dumps(dataclasses.asdict(plan)))

    def create_certificate(name: str, *arguments: str) -> None:
        command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN={name}"
        files = ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
        subprocess.run([*command.split(), *files, *arguments], cwd=directory, check=True, capture_output=True)

    create_certificate("authority")
    for index, host in enumerate(plan.hosts["worker"]):
        kind = "IP" if host.replace(".", "").isdigit() else "DNS"
        extensions = ["-addext", f"subjectAltName={kind}:{host}", "-addext", "basicConstraints=CA:FALSE"]
        create_certificate(f"machine-{index}", "-CA", "authority.pem", "-CAkey", "authority.key", *extensions)
    (directory / "authority.key").unlink()
