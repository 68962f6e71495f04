"""Runs `ringcache bench peak` with faults on many Linux machines, and builds its table.

See docs/development/benchmarks.md.
"""

import argparse
import dataclasses
import signal
import sys
from pathlib import Path

from machine import Machine
from plan import DEFAULT_PHASES, Plan, load_plan, save_plan
from recorder import Recorder
from report import write_report
from ring import format_status, wait_for_ring

ROLES = ("shard", "worker", "generator", "verifier")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/scale", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, summary: str, is_on_machine: bool = False) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.add_argument("plan_directory", type=Path)
        if is_on_machine:
            command.add_argument("binary", type=Path)
            command.add_argument("role", choices=ROLES)
            command.add_argument("index", type=int, help="of this machine among the hosts of its role")
            command.add_argument("data_directory", type=Path, help="for logs, process IDs and the store")
        return command

    command = add_command("prepare", "create the directory with the plan, a random run ID, keys and certificates")
    for role in ROLES:
        command.add_argument(f"--{role}s", type=lambda text: text.split(","), required=True, metavar="HOST,...")
    command.add_argument("--phases", dest="phase_list", default=DEFAULT_PHASES, help="NAME:SECONDS,...")
    command.add_argument("--base-port", type=int, default=9400, help="first port of each machine")
    command.add_argument("--workers-per-machine", type=int, default=2, help="worker processes")
    command.add_argument("--worker-threads", type=int, default=4, help="GOMAXPROCS of each worker")
    command.add_argument("--memory-limit", default="10GiB", help="of each worker")
    command.add_argument("--worker-flag", dest="worker_flags", action="append", default=[], help="repeatable")
    command.add_argument("--files", type=int, default=2_000_000_000, help="in the working set")
    command.add_argument("--rate", type=int, default=1_200_000, help="operations per second")
    command.add_argument("--callers", type=int, default=30_000, help="concurrent callers of each kind of client")
    command.add_argument("--light-clients", type=int, default=6375, help="separate clients in the phases clients-N")

    command = add_command("start", "start this machine's emulator and workers", is_on_machine=True)
    command.add_argument("--timeout", type=float, default=60, help="seconds to wait for the store")
    command = add_command("wait", "wait until the ring serves")
    command.add_argument("--min-workers", type=int, help="if fewer than all are enough")
    command.add_argument("--timeout", type=float, default=90, help="seconds")
    command = add_command("run", "apply this machine's load and faults, and record it", is_on_machine=True)
    command.add_argument("output_directory", type=Path)
    command.add_argument("start_at", type=int, help="Unix time of the load's start, equal on every machine")
    add_command("status", "print the ring's state and rates")
    add_command("stop", "kill this machine's processes", is_on_machine=True)
    command = add_command("table", "write table.md, details.md and scaling.svg")
    command.add_argument("binary", type=Path)
    command.add_argument("output_directory", type=Path)
    command.add_argument("result_directories", type=Path, nargs="+", help="searched for each machine's latest result")
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> None:
    directory = arguments.plan_directory.resolve()
    if "role" in arguments:
        binary, data_directory = arguments.binary.resolve(), arguments.data_directory.resolve()
        machine = Machine(directory, binary, arguments.role, arguments.index, data_directory)
    match arguments.command:
        case "prepare":
            fields = {
                field.name: vars(arguments)[field.name] for field in dataclasses.fields(Plan) if field.name in arguments
            }
            save_plan(Plan(hosts={role: vars(arguments)[f"{role}s"] for role in ROLES}, **fields), directory)
        case "start":
            machine.start_servers(arguments.timeout)
        case "wait":
            plan = load_plan(directory)
            print(wait_for_ring(plan, arguments.min_workers or len(plan.list_workers()), arguments.timeout))
        case "run":
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # The recorder then saves what it has.
            arguments.output_directory.mkdir(parents=True, exist_ok=True)
            Recorder(machine, arguments.start_at, arguments.output_directory).run_timeline()
        case "status":
            print(format_status(load_plan(directory)))
        case "stop":
            machine.kill_processes()
        case "table":
            write_report(
                load_plan(directory), arguments.binary, arguments.result_directories, arguments.output_directory
            )


if __name__ == "__main__":
    try:
        run_command(parse_arguments())
    except (OSError, ValueError) as error:
        sys.exit(f"scripts/scale: {error}")
