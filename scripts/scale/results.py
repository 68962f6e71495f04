"""Loads the machines' results, and computes the figures that several tables share."""

import base64
import json
import lzma
import math
import statistics
import struct
import zlib
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from plan import Phase, Plan, Worker
from series import Series

FULL_RATE_PERCENT, WINDOW_SECONDS = 95, 5
EPOCH_MESSAGE, REMOVAL_MESSAGE = "adopted a ring epoch", "removed from the ring"


def decode_histogram(text: str | None) -> Counter[float]:
    """Return the counts by upper bound, in ms, of an HdrHistogram of microseconds in the V2 compressed encoding."""
    counts: Counter[float] = Counter()
    if not text:
        return counts
    payload = zlib.decompress(base64.b64decode(text)[8:])
    half_magnitude = math.ceil(math.log2(2 * 10 ** struct.unpack(">i", payload[12:16])[0])) - 1
    index = value = shift = 0
    for byte in payload[40:]:  # Zigzag varints. A negative one is a run of empty buckets.
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte >= 0x80:
            continue
        count, value, shift = (value >> 1) ^ -(value & 1), 0, 0
        if count > 0:
            exponent = max((index >> half_magnitude) - 1, 0)
            counts[((index - (exponent << half_magnitude) + 1 << exponent) - 1) / 1000] = count
        index += -count if count < 0 else 1
    return counts


def get_percentile(counts: Counter[float], percentile: float) -> float:
    """Return NaN if there is no value."""
    remaining_count = counts.total() * percentile / 100
    for value in sorted(counts):
        remaining_count -= counts[value]
        if remaining_count <= 0:
            return value
    return math.nan


def list_percentiles(values: Iterable[float], *percentiles: float) -> list[float]:
    counts = Counter(value for value in values if not math.isnan(value))
    return [get_percentile(counts, percentile) for percentile in percentiles]


def compute_mean(values: Iterable[float]) -> float:
    return statistics.fmean([value for value in values if not math.isnan(value)] or [math.nan])


def divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else math.nan


@dataclass
class Operations:
    """What some generators completed in some seconds. Latencies include the time in a generator's backlog."""

    count: int = 0
    wrong_count: int = 0
    errors: Counter[str] = field(default_factory=Counter)
    latencies: Counter[float] = field(default_factory=Counter)


def sum_operations(parts: Iterable[Operations]) -> Operations:
    total = Operations()
    for part in parts:
        total.count, total.wrong_count = total.count + part.count, total.wrong_count + part.wrong_count
        total.errors.update(part.errors)
        total.latencies.update(part.latencies)
    return total


class MachineResult:
    def __init__(self, plan: Plan, fields: dict[str, Any]) -> None:
        self.fields, self.role, self.index = fields, fields["role"], fields["index"]
        self.name = f"{self.role}-{self.index}"
        self.series = {name: Series(**encoded) for name, encoded in fields["series"].items()}
        self.counters = self.series["machine"]
        # lines has the generators' lines, with their seconds counted from the start of the load.
        self.lines = [
            line | {"second": line["second"] + plan.get_generator_start(name), "process": name}
            for name, lines in fields["seconds"].items()
            for line in lines
        ]
        self.seconds: dict[int, Operations] = {}
        for line in self.lines:
            latencies = decode_histogram(line.get("small_histogram")) + decode_histogram(line.get("list_histogram"))
            errors = Counter(line.get("errors_by_operation", {}))
            part = Operations(line["operations"], line.get("wrong_answers", 0), errors, latencies)
            self.seconds[line["second"]] = sum_operations([part, self.seconds.get(line["second"], Operations())])

    def get_operations(self, start: int, end: int) -> Operations:
        return sum_operations(self.seconds[second] for second in range(start, end) if second in self.seconds)

    def get_cpu_percent(self, name: str, start: float, end: float) -> float:
        """Return a counter of CPU time as a share of the time of all of the machine's processors."""
        total = sum(
            self.counters.get_increase(key, start, end) for key in self.counters.deltas if key.startswith("cpu_")
        )
        return divide(100 * self.counters.get_increase(f"{name}_seconds", start, end), total)

    def list_round_trips(self, start: float, end: float, machine_indexes: set[int]) -> list[float]:
        """A failed exchange is infinite."""
        return [
            math.inf if milliseconds is None else milliseconds
            for index, samples in self.fields["round_trips"].items()
            if int(index) in machine_indexes
            for time, milliseconds in samples
            if start <= time < end
        ]


class Results:
    def __init__(self, plan: Plan, machine_fields: Iterable[dict[str, Any]]) -> None:
        self.plan = plan
        latest = {
            (f["role"], f["index"]): f for f in sorted(machine_fields, key=lambda f: (f["start_at"], f["saved_at"]))
        }
        self.machines = {key: MachineResult(plan, fields) for key, fields in sorted(latest.items())}
        if not self.list_machines("generator") or not self.list_machines("worker"):
            raise ValueError(
                f"found results of {len(self.machines)} machines, expected generators and workers among them"
            )
        self.workers = {
            worker: self.machines["worker", worker.machine_index].series[worker.name]
            for worker in plan.list_workers()
            if ("worker", worker.machine_index) in self.machines
        }
        generators = self.list_machines("generator")
        # A run that was stopped ends early, and the generators without a result count for nothing.
        self.end = min(plan.duration, int(statistics.median(g.fields["saved_at"] for g in generators)))
        self.offered_rate = plan.rate * len(generators) / len(plan.hosts["generator"])
        self.phases = [p._replace(end=min(p.end, self.end)) for p in plan.list_phases() if p.start < self.end]
        self.seconds = [sum_operations(g.get_operations(s, s + 1) for g in generators) for s in range(self.end)]
        self.log_lines = sorted(
            (
                line | {"process": name, "machine": machine.name}
                for machine in self.machines.values()
                for name, log in machine.fields["logs"].items()
                for line in log["lines"]
            ),
            key=lambda line: line["time"],
        )
        # epochs has the first line about each epoch, from any worker.
        self.epochs: dict[int, dict[str, Any]] = {}
        for line in self.log_lines:
            if line["msg"] == EPOCH_MESSAGE:
                self.epochs.setdefault(line["epoch"], line)

    def list_machines(self, role: str) -> list[MachineResult]:
        return [machine for machine in self.machines.values() if machine.role == role]

    def list_survivors(self, phase: Phase) -> list[Worker]:
        """Return the workers that the phase does not kill or stop."""
        lost = set(self.plan.list_targets(phase.name)) if phase.name in ("tenth", "zone") else set()
        return [worker for worker in self.workers if worker not in lost]

    def list_surviving_machines(self, phase: Phase) -> list[MachineResult]:
        return [
            self.machines["worker", index] for index in sorted({w.machine_index for w in self.list_survivors(phase)})
        ]

    def get_operations(self, phase: Phase) -> Operations:
        return sum_operations(self.seconds[phase.start : phase.end])

    def list_rate_percents(self, phase: Phase) -> list[float]:
        return [100 * second.count / self.offered_rate for second in self.seconds[phase.start : phase.end]]

    def get_worst_window(self, phase: Phase) -> float:
        percents = self.list_rate_percents(phase)
        starts = range(max(len(percents) - WINDOW_SECONDS, 0) + 1)
        return min(compute_mean(percents[start : start + WINDOW_SECONDS]) for start in starts)

    def get_full_rate_times(self, phase: Phase) -> list[float]:
        """Return when the first five seconds at the full rate began, and when the last second below it ended."""
        is_full = [percent >= FULL_RATE_PERCENT for percent in self.list_rate_percents(phase)]
        first = next((start for start in range(len(is_full)) if all(is_full[start : start + WINDOW_SECONDS])), math.inf)
        last = max((second + 1 for second, value in enumerate(is_full) if not value), default=0)
        return [first, last if is_full[-1] else math.inf]

    def get_worker_microseconds(self, phase: Phase) -> float:
        """Return the workers' CPU time for each operation, scaled up for the machines without a result."""
        machines, plan = self.list_machines("worker"), self.plan
        names = ("worker_user_seconds", "worker_system_seconds")
        seconds = sum(
            machine.counters.get_increase(name, phase.start, phase.end) for machine in machines for name in names
        )
        count = self.get_operations(phase).count * plan.rate / self.offered_rate
        return divide(1e6 * seconds * len(plan.hosts["worker"]) / len(machines), count)

    def get_median_generator_p99(self, phase: Phase) -> float:
        latencies = (g.get_operations(phase.start, phase.end).latencies for g in self.list_machines("generator"))
        return list_percentiles((get_percentile(counts, 99) for counts in latencies), 50)[0]

    def list_round_trips(self, phase: Phase) -> list[float]:
        # The network of the lost zone returns during the phase that follows its loss.
        indexes = {
            m.index for m in self.list_surviving_machines(phase._replace(name=phase.name.replace("return", "zone")))
        }
        return [
            value
            for g in self.list_machines("generator")
            for value in g.list_round_trips(phase.start, phase.end, indexes)
        ]

    def get_worker_rate(self, name: str, phase: Phase) -> float:
        """Return the increase of a counter in all workers, per second."""
        increases = (series.get_increase(name, phase.start, phase.end) for series in self.workers.values())
        return sum(increases) / (phase.end - phase.start)

    def list_metric_names(self) -> list[str]:
        return sorted({name for series in self.workers.values() for name in series.deltas})

    def list_ring_changes(self, phase: Phase) -> list[dict[str, Any]]:
        return [line for line in self.epochs.values() if phase.start <= line["time"] < phase.end]

    def get_member_count(self, time: float) -> float:
        epochs = [epoch for epoch, line in self.epochs.items() if line["time"] <= time]
        return self.epochs[max(epochs)]["members"] if epochs else math.nan

    def get_removal_times(self, phase: Phase) -> list[float]:
        """Return when the ring had first lost one member, and as many as there were among the phase's targets."""
        targets = [worker for worker in self.plan.list_targets(phase.name) if worker in self.workers]
        target_count = sum(self.is_serving(worker, phase.start) for worker in targets)
        member_count, changes = self.get_member_count(phase.start), self.list_ring_changes(phase)
        return [
            min(
                (line["time"] - phase.start for line in changes if line["members"] <= member_count - count),
                default=math.inf,
            )
            for count in (1, max(target_count, 1))
        ]

    def is_serving(self, worker: Worker, time: float) -> bool:
        return any(self.workers[worker].list_values("serving", time - 5, time))

    def list_departures(self, phase: Phase) -> list[dict[str, Any]]:
        """Return the lines in which a worker reports its own removal."""
        lines = (line for line in self.log_lines if phase.start <= line["time"] < phase.end)
        return [line for line in lines if line["msg"].startswith(REMOVAL_MESSAGE)]

    def list_other_departures(self, phase: Phase) -> list[dict[str, Any]]:
        targets = {worker.name for worker in self.plan.list_targets(phase.name)}
        return [line for line in self.list_departures(phase) if line["process"] not in targets]

    def get_load_times(self, phase: Phase) -> dict[Worker, float]:
        """Return when each member at the phase's end first had 90% of an even share of the files.

        That is only for the phases that move records.
        """
        if phase.name not in ("cold", "tenth", "rejoin", "zone", "return"):
            return {}
        members = [worker for worker in self.list_survivors(phase) if self.is_serving(worker, phase.end)]
        times = {}
        for worker in members:
            samples = self.workers[worker].list_samples("entries", phase.start, phase.end)
            loaded = (time - phase.start for time, count in samples if count >= 0.9 * self.plan.files / len(members))
            times[worker] = next(loaded, math.inf)
        return times


def load_results(plan: Plan, directories: list[Path]) -> Results:
    paths = [path for directory in directories for path in directory.rglob("*.json.xz")]
    return Results(plan, (json.loads(lzma.decompress(path.read_bytes())) for path in paths))
