"""Builds details.md and workers.csv: ring changes with their causes, logs, each metric, each second and each worker."""

import csv
import math
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from markdown import format_table
from results import EPOCH_MESSAGE, REMOVAL_MESSAGE, Results, compute_mean, get_percentile, list_percentiles
from table import LISTS, RECALLS, REOPENINGS

CHANGE_MESSAGE, VERDICT_MESSAGE = "changed the ring", "compared this worker with its witnesses"
# A machine's figures cover the seconds before a line of its log.
EVIDENCE_SECONDS = 10
COUNTER_PATTERN = re.compile(r"_(total|sum|count)(\{|$)")


def format_attributes(line: dict[str, Any]) -> str:
    omitted = ("time", "level", "msg", "process", "machine")
    return " ".join(f"{name}={value}" for name, value in line.items() if name not in omitted)[:600]


def get_phase_name(results: Results, time: float) -> str:
    return next((phase.name for phase in results.phases if phase.start <= time < phase.end), "")


def format_causes(changes: list[dict[str, Any]]) -> str:
    """Return the causes that the writer of an epoch logged, each with its first members."""
    members = defaultdict(list)
    for line in changes:
        members[line["cause"]].append(line["member"])
    return "; ".join(f"{len(names)} {cause}: {', '.join(names[:4])}" for cause, names in members.items())


def create_evidence_row(results: Results, line: dict[str, Any]) -> list[object]:
    """Return a worker's line, beside what its machine measured just before."""
    time, machine = line["time"], results.machines["worker", int(line["machine"].partition("-")[2])]
    starts = [time - offset - 1 for offset in range(EVIDENCE_SECONDS)]
    stolen, idle = ([machine.get_cpu_percent(name, t, t + 1) for t in starts] for name in ("cpu_steal", "cpu_idle"))
    lateness = max(machine.counters.list_values("timer_lateness_seconds", starts[-1], time + 1), default=math.nan)
    evidence = [[compute_mean(stolen), max(stolen)], [compute_mean(idle), min(idle)], 1000 * lateness]
    text = f"{line['msg']} {format_attributes(line)}"
    return [f"{time:.2f}", get_phase_name(results, time), line["process"], text, *evidence]


def list_membership_rows(results: Results) -> list[list[object]]:
    """Return each epoch with its causes, and each line in which a worker reports its own removal."""
    changes = defaultdict(list)
    for line in results.log_lines:
        if line["msg"] == CHANGE_MESSAGE:
            changes[line["epoch"]].append(line)
    rows: list[list[object]] = []
    for line in results.log_lines:
        time = line["time"]
        if time >= 0 and line["msg"] == EPOCH_MESSAGE and results.epochs[line["epoch"]] is line:
            text = f"**{format_attributes(line)}** {format_causes(changes[line['epoch']])}"
            rows.append([f"{time:.2f}", get_phase_name(results, time), "", text, "", "", ""])
        elif time >= 0 and line["msg"].startswith(REMOVAL_MESSAGE):
            rows.append(create_evidence_row(results, line))
    return rows


def list_verdict_rows(results: Results) -> list[list[object]]:
    """Return the changes of the workers' verdicts on their own slowness."""
    return [create_evidence_row(results, line) for line in results.log_lines if line["msg"] == VERDICT_MESSAGE]


def list_log_rows(results: Results) -> list[list[object]]:
    groups = defaultdict(list)
    for line in results.log_lines:
        groups[line["process"].partition("-")[0], line["level"], line["msg"]].append(line)
    omitted_counts: Counter[str] = Counter()
    rows: list[list[object]] = []
    for machine in results.machines.values():
        for name, log in machine.fields["logs"].items():
            omitted_counts.update(log["omitted"])
            if log["text"] and len(rows) < 10:
                rows.append([f"{machine.name}/{name}", "TEXT", " ".join(log["text"])[:1000], len(log["text"]), "", ""])
    for key, lines in sorted(groups.items()):
        times = [lines[0]["time"], lines[-1]["time"]]
        rows.append([*key, len(lines) + omitted_counts[key[2]], times, format_attributes(lines[0])])
    return rows


def list_error_rows(results: Results) -> list[list[object]]:
    """Return a few errors of each phase, and all seconds with a wrong answer."""
    lines = [
        line | {"machine": m.name}
        for m in results.list_machines("generator")
        for line in m.lines
        if "first_error" in line
    ]
    counts: Counter[tuple[str, ...]] = Counter()
    rows: list[list[object]] = []
    for line in sorted(lines, key=lambda line: line["second"]):
        key = (get_phase_name(results, line["second"]), *line["errors_by_operation"])
        counts[key] += 1
        if counts[key] <= 3 or "wrong_answers" in line:
            rows.append(
                [line["second"], key[0], line["machine"], line["errors_by_operation"], line["first_error"][:300]]
            )
    return rows


def list_verify_rows(results: Results) -> list[list[object]]:
    rows: list[list[object]] = []
    for machine in results.list_machines("verifier"):
        for name, reports in machine.fields["verify"].items():
            for report in reports:
                rows += [[name, "**violation**", violation] for violation in report.get("violations") or []]
                operations = (report.get("operations") or {}).items()
                rows += [
                    [name, operation, stats["first_error"]] for operation, stats in operations if stats["error_count"]
                ]
    return rows


def list_metric_rows(results: Results) -> list[list[object]]:
    rows: list[list[object]] = []
    for name in results.list_metric_names():
        row: list[object] = [name]
        for phase in results.phases:
            if COUNTER_PATTERN.search(name):
                row.append(results.get_worker_rate(name, phase))
            else:
                samples = [series.list_values(name, phase.start, phase.end) for series in results.workers.values()]
                highest = max((value for values in samples for value in values), default=math.nan)
                row.append([*list_percentiles(map(compute_mean, samples), 50), highest])
        if not name.startswith("worker_info"):
            rows.append(row)
    return rows


def list_second_rows(results: Results) -> list[list[object]]:
    rows: list[list[object]] = []
    for phase in results.phases:
        machines = results.list_surviving_machines(phase)
        for second, percent in enumerate(results.list_rate_percents(phase), phase.start):
            part, operations = phase._replace(start=second, end=second + 1), results.seconds[second]
            idle = compute_mean(machine.get_cpu_percent("cpu_idle", second, second + 1) for machine in machines)
            latencies = [get_percentile(operations.latencies, percentile) for percentile in (50, 99)]
            rates = [
                results.get_worker_rate(name, part) for name in (LISTS, "store_throttled_total", RECALLS, REOPENINGS)
            ]
            figures = [operations.errors.total(), results.get_member_count(second + 1), idle, *rates]
            rows.append([second, phase.name, percent, *latencies, *figures])
    return rows


def format_details(results: Results) -> str:
    evidence = ["Stolen in the 10 s before, %: mean; worst second", "Idle: mean; least", "Latest timer, ms"]
    rates = ["LISTs", "Throttled", "ring_recalled", "view_reopened"]
    return (
        format_table(
            "Ring changes and their causes",
            ["Second", "Phase", "Worker", "Log", *evidence],
            list_membership_rows(results),
        )
        + format_table("Errors", ["Second", "Phase", "Machine", "Counts", "First error"], list_error_rows(results))
        + format_table("Violations and first errors of `verify`", ["Run", "Kind", "Text"], list_verify_rows(results))
        + format_table(
            "Logs", ["Process", "Level", "Message", "Lines", "First; last second", "First line"], list_log_rows(results)
        )
        + format_table(
            "Metrics: a counter's rate in all workers; a gauge's mean in the median worker, and its highest value",
            ["", *(phase.name for phase in results.phases)],
            list_metric_rows(results),
        )
        + format_table(
            "Seconds",
            ["Second", "Phase", "Rate, %", "Median, ms", "p99", "Errors", "Members", "Idle, %", *rates],
            list_second_rows(results),
        )
        + format_table(
            "Verdicts on slowness", ["Second", "Phase", "Worker", "Log", *evidence], list_verdict_rows(results)
        )
    )


def write_worker_table(results: Results, path: Path) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        counters = ["cpu_seconds", "lists", "ring_recalled", "view_reopened"]
        gauges = ["mean_waiting_misses", "most_waiting_misses", "loaded_after", "stolen_percent", "idle_percent"]
        writer.writerow(["phase", "worker", *counters, *gauges])
        for phase in results.phases:
            start, end, load_times = phase.start, phase.end, results.get_load_times(phase)
            for worker, series in results.workers.items():
                machine = results.machines["worker", worker.machine_index]
                misses = series.list_values("metadata_misses_waiting", start, end)
                figures = [
                    series.get_increase(name, start, end)
                    for name in ("process_cpu_seconds_total", LISTS, RECALLS, REOPENINGS)
                ]
                figures += [compute_mean(misses), max(misses, default=math.nan), load_times.get(worker, math.nan)]
                figures += [machine.get_cpu_percent(name, start, end) for name in ("cpu_steal", "cpu_idle")]
                writer.writerow([phase.name, worker.name, *(f"{figure:.1f}" for figure in figures)])
