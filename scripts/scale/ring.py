"""Checks all workers from one machine."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from plan import Plan
from probes import fetch_metrics

RATE_METRICS = {
    "hits": "native_hits_total",
    "other_calls": "native_calls_total",
    "call_errors": "native_errors_total",
    "lists": 'store_requests_total{operation="ListObjectsV2"}',
    "throttled": "store_throttled_total",
    "store_failures": "store_failed_total",
    "worker_cores": "process_cpu_seconds_total",
}


def fetch_ring_metrics(plan: Plan) -> dict[str, dict[str, float]]:
    """Return the metrics of the workers that answer, each with the time of its answer."""

    def fetch_timed_metrics(url: str) -> dict[str, float] | None:
        metrics = fetch_metrics(url, 2)
        return metrics and metrics | {"time": time.monotonic()}

    workers = plan.list_workers()
    with ThreadPoolExecutor(128) as pool:
        answers = pool.map(fetch_timed_metrics, [f"http://{worker.host}:{worker.admin_port}" for worker in workers])
    return {worker.name: metrics for worker, metrics in zip(workers, answers, strict=True) if metrics}


def wait_for_ring(plan: Plan, min_worker_count: int, timeout: float) -> str:
    """Return once min_worker_count workers serve in a ring of at least as many."""
    started_at = time.monotonic()
    while True:
        ring = fetch_ring_metrics(plan)
        ready = {
            name
            for name, values in ring.items()
            if values.get("serving") and values["ring_members"] >= min_worker_count
        }
        summary = (
            f"{len(ready)} of {len(plan.list_workers())} workers are ready after {time.monotonic() - started_at:.0f} s"
        )
        if len(ready) >= min_worker_count:
            return summary
        if time.monotonic() - started_at > timeout:
            missing = [f"{w.name} on {w.host}" for w in plan.list_workers() if not ring.get(w.name, {}).get("serving")]
            raise TimeoutError(f"{summary}; {len(missing)} do not serve, such as {', '.join(missing[:8])}")
        time.sleep(0.5)


def format_status(plan: Plan) -> str:
    """Return one line, with rates over about two seconds."""
    before = fetch_ring_metrics(plan)
    time.sleep(2)
    after = fetch_ring_metrics(plan)
    figures = {"answering": len(after), "serving": sum(values.get("serving", 0) for values in after.values())}
    for name in ("ring_epoch", "ring_members", "entries", "native_connections"):
        figures[f"median_{name}"] = statistics.median([values.get(name, 0) for values in after.values()] or [0])
    figures["waiting_misses"] = sum(values.get("metadata_misses_waiting", 0) for values in after.values())
    for label, prefix in RATE_METRICS.items():
        figures[f"{label}/s"] = sum(
            max(value - before[worker].get(name, 0), 0) / (values["time"] - before[worker]["time"])
            for worker, values in after.items()
            for name, value in values.items()
            if worker in before and name.startswith(prefix)
        )
    return " ".join(f"{label}={value:,.0f}" for label, value in figures.items())
