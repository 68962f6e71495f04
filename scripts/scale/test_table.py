"""Builds the tables from a small, made-up run whose figures are known."""

import base64
import math
import struct
import zlib
from typing import Any

import pytest

from details import format_details
from plan import Plan
from results import EPOCH_MESSAGE, Results, decode_histogram, get_percentile
from series import Series
from table import format_summary

PLAN = Plan(
    hosts={"shard": ["s"], "worker": ["a", "b", "c"], "generator": ["g"], "verifier": ["v"]},
    phase_list="cold:10,steady:10,zone:20",
    base_port=9400,
    workers_per_machine=1,
    worker_threads=1,
    memory_limit="1GiB",
    worker_flags=[],
    files=3000,
    rate=1000,
    callers=10,
    light_clients=1,
)
# The rate is full from second 3, and from second 24 except for second 31.
COUNTS = [0, 0, 500, *[1000] * 17, 100, 100, 300, 500, *[1000] * 7, 900, *[1000] * 8]
# One latency of 15 µs.
HISTOGRAM = base64.b64encode(bytes(8) + zlib.compress(struct.pack(">12xi24x", 1) + bytes([29, 2]))).decode()


def create_fields(role: str, index: int, **fields: object) -> dict[str, Any]:
    counters = Series()
    for second in range(-1, 42):
        usage = {
            "cpu_user_seconds": 0.2,
            "cpu_idle_seconds": 0.7,
            "cpu_steal_seconds": 0.1,
            "worker_user_seconds": 0.02,
        }
        counters.add_sample(second, {name: share * (second + 100) for name, share in usage.items()})
    empty: dict[str, object] = {name: {} for name in ("round_trips", "logs", "seconds", "verify")}
    common = {"start_at": 0, "saved_at": 42, "light_clients": 0, "events": [[-9, "script", "started"]], "exited": []}
    return {"role": role, "index": index, "series": {"machine": counters.encode()}} | empty | common | fields


def create_worker_fields(index: int, log_lines: list[dict[str, object]]) -> dict[str, Any]:
    name, metrics = f"worker-{index}-0", Series()
    for second in range(41):
        metrics.add_sample(second, {"serving": 1, "entries": 1000 * (second > 2 * index)})
    log = {"lines": [line | {"level": "INFO"} for line in log_lines], "omitted": {}, "text": []}
    fields = create_fields("worker", index, logs={name: log})
    fields["series"][name] = metrics.encode()
    return fields


@pytest.fixture
def results() -> Results:
    lines = [
        {"second": second, "operations": count, "small_histogram": HISTOGRAM} for second, count in enumerate(COUNTS)
    ]
    lines[1] |= {"errors_by_operation": {"stat": 2}, "wrong_answers": 1, "first_error": "outdated"}
    round_trips = {"0": [[15, 4.0]], "2": [[15, 6.0], [25, None]]}
    log_lines: list[dict[str, object]] = [
        {"time": -5, "msg": EPOCH_MESSAGE, "epoch": 1, "members": 3},
        {"time": 21.5, "msg": EPOCH_MESSAGE, "epoch": 2, "members": 2},
        {"time": 21.5, "msg": "changed the ring", "epoch": 2, "cause": "silent", "member": "worker-2-0"},
        {"time": 31, "msg": "removed from the ring; joining again", "reason": "late timers"},
    ]
    workers = [create_worker_fields(index, log_lines if index == 0 else []) for index in range(3)]
    generator = create_fields("generator", 0, seconds={"busy": lines}, round_trips=round_trips)
    earlier_generator = create_fields("generator", 0, saved_at=20)
    return Results(PLAN, [*workers, generator, earlier_generator, create_fields("verifier", 0)])


@pytest.mark.parametrize(
    ("label", "expected"),
    [
        ("Verified answers", f"{sum(COUNTS):,}; 1 |"),
        ("Machines without a result", "shard-0 |"),
        ("A zone's loss", "4; 12; 1 |"),
        ("A cold start", "3; 3; 2 |"),
        ("Worker CPU time per operation", "60 |"),
        ("Worst five seconds", "50 | 100 | 40 |"),
        ("The network's round trip", "-; - | 4; 6 | -; - |"),
        ("The targets were out after", " |  | 1.5; 1.5 |"),
        ("Half; 90%; the last of the workers", "3; 5; 5 |  | never; never; never |"),
        ("Idle |", "70 | 70 | 70 |"),
        ("Sending", "18 | 18 | 18 |"),
    ],
)
def test_summary_has_the_known_figures(results: Results, label: str, expected: str) -> None:
    row = next(line for line in format_summary(results).splitlines() if line.startswith(f"| {label}"))
    assert row.split(" | ", 1)[1].startswith(expected)


def test_departure_has_its_cause_and_its_machines_stolen_time(results: Results) -> None:
    assert "| worker-0-0 | removed from the ring; joining again reason=late timers | 10; 10 |" in format_details(
        results
    )


def test_epoch_has_its_causes(results: Results) -> None:
    assert "| **epoch=2 members=2** 1 silent: worker-2-0 |" in format_details(results)


def test_counter_continues_through_a_restart() -> None:
    series = Series()
    for time, count in enumerate([100, 130, 5, 25]):
        series.add_sample(time, {"calls_total": count})
    assert math.isclose(Series(**series.encode()).get_increase("calls_total", 0.5, 9), 15 + 5 + 20)


def test_histogram_of_a_generator_is_decoded() -> None:
    """The generator's own p99 of these stats was 593.919 ms, which the coarse encoding rounds up by at most 6.25%."""
    counts = decode_histogram(
        "HISTFAAAAGN42pJpmSzMwMDgyAABjMj0tclLGOw/QATamVkYmNjYOFjYmFgYeAQ4ODi42Fj4hHgkhKSEBCSUtHQkFFSMZDQ0bHzMTNys"
        "ysJMdNSMZJT4BDgERMR4RAT4hAABAAD//1HAC8I="
    )
    assert 593.919 <= get_percentile(counts, 99) <= 593.919 * 1.0625
