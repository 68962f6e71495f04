"""Writes the tables of a run, and has `ringcache bench merge` plot it."""

import json
import subprocess
import tempfile
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from details import format_details, write_worker_table
from plan import Phase, Plan
from results import Results, load_results
from table import format_summary


def list_server_seconds(results: Results) -> list[dict[str, int]]:
    store_names = [name for name in results.list_metric_names() if name.startswith("store_requests_total")]
    seconds = []
    for second in range(results.end):
        part = Phase("", second, second + 1)
        figures = {
            "store_requests": sum(results.get_worker_rate(name, part) for name in store_names),
            "store_throttled": results.get_worker_rate("store_throttled_total", part),
            "worker_cpu_ms": 1000 * results.get_worker_rate("process_cpu_seconds_total", part),
            "ring_epoch": max(
                (epoch for epoch, line in results.epochs.items() if line["time"] <= second + 1), default=0
            ),
        }
        seconds.append({name: round(value) for name, value in figures.items()})
    return seconds


def write_plot(results: Results, binary: Path, path: Path) -> None:
    """Give each generator process, and the servers, a report that has only its seconds."""
    generators = results.list_machines("generator")
    series: dict[str, list[dict[str, Any]]] = {"servers": list_server_seconds(results)}
    for generator in generators:
        for line in generator.lines:
            if line["second"] < results.end:
                series.setdefault(f"{generator.name}/{line['process']}", [{}] * results.end)[line["second"]] = line
    started_at = datetime.fromtimestamp(generators[0].fields["start_at"], UTC).isoformat()
    client_count = sum(1 + generator.fields["light_clients"] for generator in generators)
    with tempfile.NamedTemporaryFile("w") as file:
        for name, seconds in series.items():
            report = {
                "name": "peak",
                "target": "native with TLS",
                "started_at": started_at,
                "generators": 1,
                "series": seconds,
            }
            print(json.dumps(report | {"clients": client_count if name == "servers" else 0}), file=file, flush=True)
        phases = ",".join(f"{phase.name}:{phase.end - phase.start}s" for phase in results.phases)
        command = [str(binary), "bench", "merge", file.name, f"--plot={path}", f"--phases={phases}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def write_report(plan: Plan, binary: Path, result_directories: list[Path], output_directory: Path) -> None:
    results = load_results(plan, result_directories)
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "table.md").write_text(format_summary(results))
    (output_directory / "details.md").write_text(format_details(results))
    write_worker_table(results, output_directory / "workers.csv")
    write_plot(results, binary, output_directory / "scaling.svg")
