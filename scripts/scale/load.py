"""Starts the generators and the verifier."""

import math
import random
from collections.abc import Callable
from datetime import UTC, datetime

from machine import Machine, format_flags, sleep_until
from plan import BUCKET

# The proportions of the target's load.
OPERATIONS_PER_WRITE, FILES_PER_PREFIX = 2400, 5_000_000
# A client has up to two connections to each worker, and a process may have 20,000 open files.
MAX_PROCESS_CONNECTIONS = 19_500
# Shard i writes the mutable files i, i + count and so on, of about 20,000. The light clients' shards come after those,
# so they verify the busy clients' files as foreign ones.
LIGHT_SHARD_COUNT, FIRST_LIGHT_SHARD = 100_000, 50_000
# A client waits for each of its endpoints that is outside the ring, so it gets few.
SEED_COUNT = 3
# Each run of the verifier has its own report, so one that hangs in a fault loses little. The runs overlap.
VERIFY_INTERVAL, VERIFY_LEAD_TIME = 120, 10


def list_client_flags(machine: Machine) -> list[str]:
    endpoints = [f"{worker.host}:{worker.native_port}" for worker in machine.plan.list_workers()]
    flags: dict[str, object] = {
        "endpoints": ",".join(random.sample(endpoints, SEED_COUNT)),
        "tls-ca": machine.plan_directory / "authority.pem",
        "store-endpoint": machine.store_url,
        "bucket": BUCKET,
    }
    return format_flags(flags)


def start_generator(machine: Machine, name: str, start_at: int, flags: dict[str, object], **variables: str) -> None:
    shared_flags = {
        "files": machine.plan.files,
        "prefixes": max(machine.plan.files // FILES_PER_PREFIX, 1),
        "run-id": machine.plan.run_id,
        "start-at": datetime.fromtimestamp(start_at, UTC).isoformat(),
        "series-file": machine.data_directory / f"{name}.series",
    }
    arguments = ["bench", "peak", *list_client_flags(machine), *format_flags(shared_flags | flags)]
    machine.start_process(name, arguments, **variables)


def start_generators(machine: Machine, start_at: int) -> None:
    """Start one busy client, and the processes of the light ones.

    All start now, because a generator first syncs its datasets' prefixes, which would disturb a running load.
    """
    plan, phases = machine.plan, machine.plan.list_phases()
    machine_count = len(plan.hosts["generator"])
    flags: dict[str, object] = {
        "shard-count": machine_count,
        "shard-index": machine.index,
        "rate": plan.rate,
        "write-rate": plan.rate / OPERATIONS_PER_WRITE,
        "clients": plan.callers,
        "callers-per-connection": plan.callers,
        "ramp": f"{phases[0].end}s",  # The backlog of the cold start is dropped at its end.
        "duration": f"{plan.duration - phases[0].end}s",
        "rate-steps": ",".join(f"{phase.start}s:{1 - phase.light_fraction:.2f}" for phase in phases),
    }
    start_generator(machine, "busy", start_at, flags, GOGC="400")

    if not any(phase.light_fraction for phase in phases):
        return
    light_start = plan.get_generator_start("light")
    process_count, client_count = count_light_clients(machine)
    callers_per_client = math.ceil(plan.callers / (machine_count * process_count * client_count))
    for process_index in range(process_count):
        flags = {
            "shard-count": LIGHT_SHARD_COUNT,
            "shard-index": FIRST_LIGHT_SHARD + machine.index * process_count + process_index,
            "rate": plan.rate * LIGHT_SHARD_COUNT // (machine_count * process_count),
            "write-rate": 0,
            "clients": client_count * callers_per_client * LIGHT_SHARD_COUNT,
            "callers-per-connection": callers_per_client,
            "ramp": f"{plan.duration - light_start}s",
            "duration": "1s",
            "rate-steps": ",".join(f"{phase.start - light_start}s:{phase.light_fraction}" for phase in phases),
        }
        start_generator(machine, f"light-{process_index}", start_at + light_start, flags)


def count_light_clients(machine: Machine) -> tuple[int, int]:
    """Return the number of a machine's processes with light clients, and the clients in each."""
    client_count = max(machine.plan.light_clients // len(machine.plan.hosts["generator"]), 1)
    process_count = math.ceil(client_count / (MAX_PROCESS_CONNECTIONS // (2 * len(machine.plan.list_workers()))))
    return process_count, client_count // process_count


def run_verifier(machine: Machine, start_at: int, add_event: Callable[[str, str], None]) -> None:
    for offset in range(0, machine.plan.duration, VERIFY_INTERVAL):
        sleep_until(start_at + offset - VERIFY_LEAD_TIME)
        duration = min(VERIFY_INTERVAL, machine.plan.duration - offset) + VERIFY_LEAD_TIME
        arguments = ["verify", *list_client_flags(machine), f"--duration={duration}s", "--allow-errors", "--json"]
        machine.start_process(f"verify-{offset}", arguments)
        add_event(f"verify-{offset}", "started")
