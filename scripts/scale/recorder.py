"""Runs one machine's part of the timeline, and saves what it measured as MACHINE.json.xz."""

import json
import lzma
import multiprocessing
import os
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

from faults import apply_fault
from load import count_light_clients, run_verifier, start_generators
from machine import Machine, fetch_url, sleep_until, wait_until
from plan import ZONE_COUNT, Phase, Worker
from probes import EchoClient, ProcessCounters, fetch_metrics, read_kernel_counters, serve_echo
from series import Series

METRICS_INTERVAL, TIMER_INTERVAL = 2, 0.05
# Each generator times 20 round trips a second.
ECHO_TARGET_COUNT, ECHO_INTERVAL = 10, 0.5
PROFILES_PER_PHASE, PROFILE_DELAY, PROFILE_SECONDS = 3, 1, 8
# A log keeps so many lines with one message in each ten seconds, and so many that are not JSON, such as a panic's.
# Those about epochs and slowness have no limit.
MAX_REPEATED_LINES, MAX_TEXT_LINES = 5, 80
# After the end, the generators write their last second, and the verifier checks and deletes its keys.
EXIT_DELAY, VERIFY_TIMEOUT = 2, 30


def read_log(path: Path, start_at: int) -> dict[str, Any]:
    lines, text_lines = [], []
    counts: Counter[tuple[str, int]] = Counter()
    omitted_counts: Counter[str] = Counter()
    for text in path.read_text(errors="replace").splitlines():
        try:
            line = json.loads(text)
            line["time"] = round(datetime.fromisoformat(line["time"]).timestamp() - start_at, 2)
            key = (line["msg"], int(line["time"] // 10))
        except (ValueError, KeyError, TypeError):
            text_lines.append(text[:500])
            continue
        counts[key] += 1
        if counts[key] <= MAX_REPEATED_LINES or "epoch" in line or "measure" in line:
            lines.append(line)
        else:
            omitted_counts[line["msg"]] += 1
    return {"lines": lines, "omitted": omitted_counts, "text": text_lines[:MAX_TEXT_LINES]}


def read_json_lines(path: Path) -> list[Any]:
    """Omit a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


class Recorder:
    def __init__(self, machine: Machine, start_at: int, output_directory: Path) -> None:
        self.machine, self.start_at, self.output_directory = machine, start_at, output_directory
        self.series = {name: Series() for name in ("machine", *(worker.name for worker in machine.workers))}
        self.series_lock = threading.Lock()
        self.events: list[tuple[float, str, str]] = []
        self.round_trips: dict[int, list[tuple[float, float | None]]] = {}

    def get_time(self) -> float:
        return round(time.time() - self.start_at, 2)

    def add_event(self, subject: str, text: str) -> None:
        self.events.append((self.get_time(), subject, text))

    def start_thread(self, target: Callable[..., None], *arguments: object) -> None:
        def run_target() -> None:
            try:
                target(*arguments)
            except Exception as error:  # The other measurements continue, and the table shows the failure.
                self.add_event("script", f"{target.__name__} failed: {error!r}")

        threading.Thread(target=run_target, daemon=True).start()

    def sample_machine(self) -> None:
        """Besides the counters, record how late a timer was at most, which shows a pause of the whole machine."""
        processes, lateness = ProcessCounters(), 0.0
        while True:
            values = read_kernel_counters() | processes.read_counters(
                self.machine.list_pids() | {"recorder": os.getpid()}
            )
            with self.series_lock:
                self.series["machine"].add_sample(self.get_time(), values | {"timer_lateness_seconds": lateness})
            next_second, lateness = int(time.time()) + 1, 0.0
            while (now := time.time()) < next_second:
                due_at = min(now + TIMER_INTERVAL, next_second)
                sleep_until(due_at)
                lateness = max(lateness, time.time() - due_at)

    def sample_worker(self, worker: Worker) -> None:
        offset = random.uniform(0, METRICS_INTERVAL)  # The workers must not all be busy with this at once.
        while True:
            if values := fetch_metrics(self.machine.get_admin_url(worker), 2 * METRICS_INTERVAL):
                with self.series_lock:
                    self.series[worker.name].add_sample(self.get_time(), values)
            time.sleep(METRICS_INTERVAL - (time.time() - offset) % METRICS_INTERVAL)

    def sample_round_trips(self, machine_index: int) -> None:
        client = EchoClient(self.machine.plan.hosts["worker"][machine_index], self.machine.plan.echo_port)
        while True:
            time.sleep(random.uniform(0, 2 * ECHO_INTERVAL))
            self.round_trips[machine_index].append((round(self.get_time(), 1), client.time_round_trip()))

    def save_profiles(self, worker: Worker, phase: Phase, rank: int) -> None:
        """Successive ranks cover successive parts of a phase."""
        seconds = min(PROFILE_SECONDS, phase.end - phase.start - PROFILE_DELAY - 1)
        delay = PROFILE_DELAY + rank * (phase.end - phase.start - PROFILE_DELAY - seconds) // PROFILES_PER_PHASE
        sleep_until(self.start_at + phase.start + delay)
        for kind, path in (("goroutine", "goroutine"), ("cpu", f"profile?seconds={seconds}")):
            if body := fetch_url(f"{self.machine.get_admin_url(worker)}/debug/pprof/{path}", seconds + 20):
                (self.output_directory / f"{phase.name}.{delay}s.{worker.name}.{kind}.pprof").write_bytes(body)

    def start_worker_threads(self) -> None:
        plan = self.machine.plan
        # The profiles are spread over the machines of the surviving zones, other than the slow one.
        profiled = [w for w in plan.list_workers()[:: plan.workers_per_machine] if w.zone < ZONE_COUNT - 1][:0:-1]
        for worker in self.machine.workers:
            self.start_thread(self.sample_worker, worker)
            for phase_index, phase in enumerate(plan.list_phases()):
                if worker in plan.list_targets(phase.name):
                    self.start_thread(apply_fault, self.machine, worker, phase, self.start_at, self.add_event)
                for rank in range(PROFILES_PER_PHASE):
                    if worker == profiled[(phase_index * PROFILES_PER_PHASE + rank) % len(profiled)]:
                        self.start_thread(self.save_profiles, worker, phase, rank)

    def run_timeline(self) -> None:
        machine, plan = self.machine, self.machine.plan
        self.add_event("script", "started")
        if machine.role == "worker":  # In its own process, the echo does not wait for the interpreter's lock.
            multiprocessing.Process(target=serve_echo, args=(machine.listen_host, plan.echo_port), daemon=True).start()
            self.start_worker_threads()
        elif machine.role == "generator":
            start_generators(machine, self.start_at)
            machine_count = len(plan.hosts["worker"])
            for machine_index in random.sample(range(machine_count), min(ECHO_TARGET_COUNT, machine_count)):
                self.round_trips[machine_index] = []
                self.start_thread(self.sample_round_trips, machine_index)
        elif machine.role == "verifier":
            self.start_thread(run_verifier, machine, self.start_at, self.add_event)
        self.start_thread(self.sample_machine)
        try:
            for phase in plan.list_phases():
                if phase.name == "zone":  # The results so far can be collected before the light clients start.
                    sleep_until(self.start_at + phase.end + 1)
                    self.save_results()
            sleep_until(self.start_at + plan.duration + EXIT_DELAY)
            verifiers = [name for name in machine.list_pids() if name.startswith("verify")]
            wait_until(lambda: not any(map(machine.is_running, verifiers)), VERIFY_TIMEOUT)
        finally:
            self.save_results()

    def save_results(self) -> None:
        machine, directory = self.machine, self.machine.data_directory
        process_count, client_count = count_light_clients(machine)
        result = {
            "role": machine.role,
            "index": machine.index,
            "start_at": self.start_at,
            "saved_at": self.get_time(),
            "cores": os.cpu_count(),
            "light_clients": process_count * client_count if machine.role == "generator" else 0,
            "events": self.events,
            "exited": [name for name in machine.list_pids() if not machine.is_running(name)],
            "round_trips": self.round_trips,
            "logs": {path.stem: read_log(path, self.start_at) for path in directory.glob("*.log")},
            "seconds": {path.stem: read_json_lines(path) for path in directory.glob("*.series")},
            "verify": {path.stem: read_json_lines(path) for path in directory.glob("verify-*.out")},
        }
        with self.series_lock:
            encoded_series = {name: series.encode() for name, series in self.series.items()}
            text = json.dumps(result | {"series": encoded_series}, separators=(",", ":"))
        temporary_path = self.output_directory / f"{machine.name}.tmp"
        temporary_path.write_bytes(lzma.compress(text.encode()))
        temporary_path.replace(self.output_directory / f"{machine.name}.json.xz")
