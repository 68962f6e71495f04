"""Builds table.md: whether the run is sound, the goals, and where the time goes in each phase."""

import math
from collections import Counter

from markdown import format_cell, format_table
from plan import Phase
from results import (
    FULL_RATE_PERCENT,
    MachineResult,
    Results,
    compute_mean,
    divide,
    get_percentile,
    list_percentiles,
    sum_operations,
)

LISTS = 'store_requests_total{operation="ListObjectsV2"}'
RECALLS, REOPENINGS = 'protocol_events_total{event="ring_recalled"}', 'protocol_events_total{event="view_reopened"}'
WAITING_GAUGES = {
    "native_active_calls": "Calls inside the workers",
    "metadata_misses_waiting": "Waiting misses",
    "admission_waiting_calls": "Calls that wait for admission",
    "store_active_connections": "Store requests in progress",
    "store_queued_requests": "Store requests queued in the workers",
}
# A generator whose median request takes longer has a backlog.
BACKLOG_MILLISECONDS = 100


def get_start_delay(results: Results, kind: str) -> float:
    """Return how long after its first phase had begun the last process of a kind was ready to send."""
    times = [line["time"] for line in results.log_lines if line["msg"] == "applying load" and kind in line["process"]]
    start = next((phase.start for phase in results.phases if kind == "busy" or phase.light_fraction), math.nan)
    return max(max(times) - start, 0) if times else math.nan


def list_checks(results: Results) -> list[tuple[str, object]]:
    plan, machines = results.plan, results.machines.values()
    total = sum_operations(second for machine in machines for second in machine.seconds.values())
    runs = [reports for machine in machines for reports in machine.fields["verify"].values()]
    reports = [report for reports in runs for report in reports if "checked_count" in report]
    verified = [stats for report in reports for stats in (report["operations"] or {}).values()]
    expected = [(role, index) for role, hosts in plan.hosts.items() for index in range(len(hosts))]
    missing = [f"{role}-{index}" for role, index in expected if (role, index) not in results.machines]
    early = [m.name for m in machines if m.fields["saved_at"] < results.end]
    events = [(m.name, *event) for m in machines for event in m.fields["events"]]
    exited = [
        f"{m.name}/{name}" for m in machines for name in m.fields["exited"] if name.startswith(("worker", "emulator"))
    ]
    with_text = [f"{m.name}/{name}" for m in machines for name, log in m.fields["logs"].items() if log["text"]]
    return [
        ("Run ID", plan.run_id),
        ("Workers; files; operations/s", [len(plan.list_workers()), plan.files, plan.rate]),
        (
            "Busy clients; light clients",
            [len(plan.hosts["generator"]), sum(m.fields["light_clients"] for m in machines)],
        ),
        ("Verified answers; **wrong answers**", [total.count, total.wrong_count]),
        ("`verify`: runs; reports", [len(runs), len(reports)]),
        (
            "Requests that it checked; **violations**",
            [sum(r[key] for r in reports) for key in ("checked_count", "violation_count")],
        ),
        ("Its errors", sum(stats["error_count"] for stats in verified)),
        ("Its slowest request, s", max((stats["max_duration_ns"] / 1e9 for stats in verified), default=math.nan)),
        ("Machines without a result", missing or "None"),
        ("Machines whose result ends early", early[:10] or "None"),
        ("Number of start times", len({m.fields["start_at"] for m in machines})),
        ("The last script started at, s", max(time for _, time, *event in events if event == ["script", "started"])),
        (
            "Failures of the scripts",
            [f"{name}: {text}" for name, _, _, text in events if "failed" in text][:10] or "None",
        ),
        ("The last busy; light process began late by, s", [get_start_delay(results, n) for n in ("busy", "light")]),
        ("Servers that were not running at the end", exited[:10] or "None"),
        ("Logs with plain text, such as a panic", with_text[:10] or "None"),
    ]


def list_goals(results: Results) -> list[tuple[str, object, str, str]]:
    phases = {phase.name: phase for phase in results.phases}
    rows: list[tuple[str, object, str, str]] = []
    if phase := phases.get("zone"):
        figures = [*results.get_full_rate_times(phase), len(results.list_other_departures(phase))]
        rows.append(
            (
                "A zone's loss: full rate first, and for good, after s; other workers that left",
                figures,
                "5 s",
                "10 s; none",
            )
        )
    if phase := phases.get("cold"):
        figures = [*results.get_full_rate_times(phase), results.get_operations(phase).errors.total()]
        rows.append(
            ("A cold start: full rate first, and for good, after s; failed operations", figures, "7 s", "14 s; none")
        )
    if phase := phases.get("tenth"):
        rows.append(("A tenth killed: worst five seconds, %", results.get_worst_window(phase), "1 s of waiting", "95%"))
    if phase := phases.get("slow"):
        figures = [*results.get_removal_times(phase), results.get_worst_window(phase)]
        rows.append(
            (
                "A stalled machine: its first worker, and all, out after s; worst five seconds, %",
                figures,
                "2 s",
                "3 s; 80%",
            )
        )
    if phase := phases.get("steady"):
        figures = [len(results.list_ring_changes(phase)), len(results.list_departures(phase))]
        rows.append(
            ("Steady: ring changes; departures, with causes in details.md", figures, "0", "None without a cause")
        )
        figures = [results.get_median_generator_p99(phase), *list_percentiles(results.list_round_trips(phase), 99)]
        rows.append(("Steady p99, ms: the median generator's; the network's", figures, "The network's", "Twice that"))
        rows.append(("Worker CPU time per operation, µs", results.get_worker_microseconds(phase), "32 µs", "64 µs"))
    return rows


def get_backlog_end(generator: MachineResult, phase: Phase) -> float:
    """Return the end of the last second of the phase in which the generator had a backlog or completed nothing."""
    for second in reversed(range(phase.start, phase.end)):
        if not get_percentile(generator.get_operations(second, second + 1).latencies, 50) <= BACKLOG_MILLISECONDS:
            return math.inf if second == phase.end - 1 else second + 1 - phase.start
    return 0


def compare_last_machines(times: list[tuple[float, MachineResult]], phase: Phase, name: str) -> list[float]:
    """Return a share of CPU time on the tenth of the machines that finished last, and on the others."""
    if not times or min(time for time, _ in times) == max(time for time, _ in times):
        return [math.nan]
    shares = [
        machine.get_cpu_percent(name, phase.start, phase.end) for _, machine in sorted(times, key=lambda pair: pair[0])
    ]
    count = math.ceil(len(shares) / 10)
    return [compute_mean(shares[-count:]), compute_mean(shares[:-count])]


def measure_requests(results: Results, phase: Phase) -> dict[str, object]:
    percents, operations = results.list_rate_percents(phase), results.get_operations(phase)
    before = results.seconds[phase.start - 1].latencies if phase.start else Counter()
    round_trips = results.list_round_trips(phase)
    return {
        "Mean share of the rate, %": f"{compute_mean(percents):.1f}",
        "Worst five seconds, %": results.get_worst_window(phase),
        "Seconds under 95%": sum(percent < FULL_RATE_PERCENT for percent in percents),
        "Full rate first; for good, after s": results.get_full_rate_times(phase),
        "Failed operations": [f"{count} {name}" for name, count in operations.errors.most_common()] or 0,
        "Backlog at the start: the median request, ms": get_percentile(before, 50),
        "A request, with the backlog: median; p99; slowest, ms": [
            get_percentile(operations.latencies, p) for p in (50, 99, 100)
        ],
        "The median generator's p99, ms": results.get_median_generator_p99(phase),
        "The network's round trip: median; p99, ms": list_percentiles(round_trips, 50, 99),
        "Worker µs per operation": results.get_worker_microseconds(phase),
    }


def measure_ring(results: Results, phase: Phase) -> dict[str, object]:
    is_removal = phase.name in ("tenth", "zone", "slow")
    events = [event for machine in results.list_machines("worker") for event in machine.fields["events"]]
    ready_times = [time - phase.start for time, _, text in events if text == f"{phase.name} finished"]
    messages = {
        name: results.get_worker_rate(name, phase) for name in results.list_metric_names() if "peer_messages" in name
    }
    frequent = [
        f"{format_cell(messages[name])} {name.split(chr(34))[1]}"
        for name in sorted(messages, key=lambda n: -messages[n])[:4]
    ]
    return {
        "The targets were out after: the first; all, s": results.get_removal_times(phase) if is_removal else "",
        "The targets were ready after: half; the last, s": list_percentiles(ready_times, 50, 100)
        if phase.name in ("rejoin", "return")
        else "",
        "Ring changes; other workers that left": [
            len(results.list_ring_changes(phase)),
            len(results.list_other_departures(phase)),
        ],
        "Members at the end": results.get_member_count(phase.end),
        "LISTs/s": results.get_worker_rate(LISTS, phase),
        "HEADs/s": results.get_worker_rate('store_requests_total{operation="HeadObject"}', phase),
        "Store requests throttled/s": results.get_worker_rate("store_throttled_total", phase),
        "Peer messages/s": sum(messages.values()),
        "The most frequent": frequent,
        "`ring_recalled`; `view_reopened`, per second": [
            results.get_worker_rate(name, phase) for name in (RECALLS, REOPENINGS)
        ],
    }


def measure_tail(results: Results, phase: Phase) -> dict[str, object]:
    workers = [(time, results.machines["worker", w.machine_index]) for w, time in results.get_load_times(phase).items()]
    generators = [(get_backlog_end(generator, phase), generator) for generator in results.list_machines("generator")]
    rows: dict[str, object] = {}
    for subject, event, times in (
        ("workers", "had 90% of their records", workers),
        ("generators", "had no backlog", generators),
    ):
        rows[f"Half; 90%; the last of the {subject} {event}, s"] = (
            list_percentiles((time for time, _ in times), 50, 90, 100) if times else ""
        )
        for name, label in (("cpu_steal", "Taken by the host"), ("cpu_idle", "Idle")):
            rows[f"{label}, %: the last tenth of the {subject}; the others"] = compare_last_machines(times, phase, name)
    return rows


def measure_time_shares(results: Results, phase: Phase) -> dict[str, object]:
    """Measure until 90% of the workers had their records, but for at least five seconds, or else the whole phase."""
    load_time = list_percentiles(results.get_load_times(phase).values(), 90)[0]
    end = phase.start + max(load_time, 5) if math.isfinite(load_time) else phase.end
    machines = results.list_surviving_machines(phase)

    def get_percent(*names: str) -> float:
        return sum(
            compute_mean(machine.get_cpu_percent(name, phase.start, end) for machine in machines) for name in names
        )

    shares = {
        "Workers' machines, %: the workers computing": get_percent("worker_user"),
        "The workers in the kernel": get_percent("worker_system"),
        "The emulator's frontend": get_percent("emulator_user", "emulator_system"),
        "These scripts": get_percent("recorder_user", "recorder_system"),
        "Taken by the host": get_percent("cpu_steal"),
        "Disk": get_percent("cpu_iowait"),
        "Idle": get_percent("cpu_idle"),
    }
    rows: dict[str, object] = {"**Until 90% had their records, or the whole phase,** s": end - phase.start, **shares}
    rows["Sending: the network and all other time"] = 100 - sum(shares.values())
    for name, label in WAITING_GAUGES.items():
        means = [
            compute_mean(results.workers[w].list_values(name, phase.start, end)) for w in results.list_survivors(phase)
        ]
        total = sum(mean for mean in means if not math.isnan(mean))
        rows[f"{label}: all; the median worker; the fullest"] = [total, *list_percentiles(means, 50, 100)]
    return rows


def measure_machines(results: Results, phase: Phase) -> dict[str, object]:
    rows: dict[str, object] = {}
    start, end = phase.start, phase.end
    for role in ("worker", "generator", "shard"):
        machines = results.list_surviving_machines(phase) if role == "worker" else results.list_machines(role)
        counters = [machine.counters for machine in machines]
        packets = (
            max(
                (
                    c.get_increase(name, start, end)
                    for name in c.deltas
                    if name.startswith("packets_") and name != "packets_lo"
                ),
                default=0,
            )
            for c in counters
        )
        idle, stolen = ([m.get_cpu_percent(name, start, end) for m in machines] for name in ("cpu_idle", "cpu_steal"))
        memory = (value / 2**30 for c in counters for value in c.list_values("available_bytes", start, end))
        connections = (max(c.list_values("tcp_CurrEstab", start, end), default=math.nan) for c in counters)
        rows |= {
            f"**A {role} machine:** idle, %: mean; least": [compute_mean(idle), min(idle, default=math.nan)],
            f"Taken by the host of a {role}, %: mean; most": [compute_mean(stolen), max(stolen, default=math.nan)],
            f"Packets/s of a {role} machine: median; most": list_percentiles(
                (divide(count, end - start) for count in packets), 50, 100
            ),
            f"Its connections; the least free GiB of any {role} machine": [
                *list_percentiles(connections, 50),
                min(memory, default=math.nan),
            ],
        }
    return rows


def format_summary(results: Results) -> str:
    measures = (measure_requests, measure_ring, measure_tail, measure_time_shares, measure_machines)
    columns = [
        {label: value for measure in measures for label, value in measure(results, phase).items()}
        for phase in results.phases
    ]
    header = ["", *(f"{phase.name}, {phase.end - phase.start} s" for phase in results.phases)]
    return (
        format_table("The run", ["", ""], list_checks(results))
        + format_table("The goals", ["", "Measured", "Limit at 300 workers", "Goal"], list_goals(results))
        + format_table(
            "Where the time goes", header, ([label, *(column[label] for column in columns)] for label in columns[0])
        )
    )
