"""Applies the faults of a machine's own workers by the clock. They follow those of `ringcache bench faults`."""

import signal
import time
from collections.abc import Callable

from machine import Machine, fetch_url, sleep_until, wait_until
from plan import Phase, Worker

RESTART_INTERVAL, RESTART_TIMEOUT = 3, 60
# A slow worker is stopped for STOP_TIME of every THROTTLE_PERIOD, until THROTTLE_TIME or half of its phase has passed.
STOP_TIME, THROTTLE_PERIOD, THROTTLE_TIME = 0.096, 0.1, 15


def restart_worker(machine: Machine, worker: Worker, number: signal.Signals) -> None:
    machine.send_signal(worker.name, number)
    if not wait_until(lambda: not machine.is_running(worker.name), RESTART_TIMEOUT):
        raise TimeoutError(f"{worker.name} has not exited within {RESTART_TIMEOUT} s of {number.name}")
    machine.start_worker(worker)
    if not wait_until(lambda: fetch_url(machine.get_admin_url(worker) + "/readyz", 2) is not None, RESTART_TIMEOUT):
        raise TimeoutError(f"{worker.name} is not ready {RESTART_TIMEOUT} s after its restart")


def throttle_worker(machine: Machine, worker: Worker, start_at: float, duration: float) -> None:
    for index in range(round(duration / THROTTLE_PERIOD)):
        machine.send_signal(worker.name, signal.SIGSTOP)
        sleep_until(start_at + index * THROTTLE_PERIOD + STOP_TIME)
        machine.send_signal(worker.name, signal.SIGCONT)
        time.sleep(THROTTLE_PERIOD - STOP_TIME)


def apply_fault(
    machine: Machine, worker: Worker, phase: Phase, start_at: int, add_event: Callable[[str, str], None]
) -> None:
    """Wait for the turn of worker, which is a target of phase, and apply the fault."""
    due_at = start_at + phase.start
    if phase.name == "rolling":
        due_at += RESTART_INTERVAL * machine.plan.list_targets(phase.name).index(worker)
        if due_at + RESTART_INTERVAL > start_at + phase.end:
            return
    sleep_until(due_at)
    add_event(worker.name, f"{phase.name} started")
    match phase.name:
        case "tenth":
            machine.send_signal(worker.name, signal.SIGKILL)
        case "zone":  # The kernel still acknowledges packets, until the operator cuts the zone's network.
            machine.send_signal(worker.name, signal.SIGSTOP)
        case "rejoin" | "return":
            restart_worker(machine, worker, signal.SIGKILL)
        case "rolling":
            restart_worker(machine, worker, signal.SIGTERM)
        case "slow":
            throttle_worker(machine, worker, due_at, min(THROTTLE_TIME, (phase.end - phase.start) / 2))
    add_event(worker.name, f"{phase.name} finished")
