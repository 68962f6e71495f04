"""Samples of named values over time, in a form that compresses well."""

import bisect
import itertools
from array import array
from typing import Any


def get_unit(name: str) -> float:
    """Return the precision with which a value is stored."""
    return 0.001 if "seconds" in name else 65536 if "bytes" in name else 1


class Series:
    """times are seconds after the start of the load. deltas has each value's change from the previous sample."""

    def __init__(self, times: list[float] | None = None, deltas: dict[str, list[int]] | None = None) -> None:
        self.times, self.deltas = times or [], deltas or {}
        self._latest: dict[str, int] = {}
        self._totals: dict[str, array[float]] = {}

    def add_sample(self, time: float, values: dict[str, float]) -> None:
        """A value that is missing is 0."""
        current = {name: count for name, value in values.items() if (count := round(value / get_unit(name)))}
        for name in current.keys() - self.deltas.keys():
            self.deltas[name] = [0] * len(self.times)
        for name, deltas in self.deltas.items():
            deltas.append(current.get(name, 0) - self._latest.get(name, 0))
        self._latest = current
        self.times.append(round(time, 2))

    def encode(self) -> dict[str, Any]:
        return {"times": self.times, "deltas": self.deltas}

    def list_samples(self, name: str, start: float, end: float) -> list[tuple[float, float]]:
        """Return the times and values of a gauge after start, until end."""
        counts, unit = itertools.accumulate(self.deltas.get(name) or [0] * len(self.times)), get_unit(name)
        return [(time, count * unit) for time, count in zip(self.times, counts, strict=True) if start < time <= end]

    def list_values(self, name: str, start: float, end: float) -> list[float]:
        return [value for _, value in self.list_samples(name, start, end)]

    def get_increase(self, name: str, start: float, end: float) -> float:
        """Return the increase of a counter, interpolated between samples. A counter that falls has restarted from 0."""
        if name not in self.deltas:
            return 0
        if name not in self._totals:
            deltas = self.deltas[name]
            steps = (
                delta if delta >= 0 else count
                for delta, count in zip(deltas, itertools.accumulate(deltas), strict=True)
            )
            self._totals[name] = array("d", itertools.accumulate(steps))
        return (self._interpolate(name, end) - self._interpolate(name, start)) * get_unit(name)

    def _interpolate(self, name: str, time: float) -> float:
        totals, index = self._totals[name], bisect.bisect(self.times, time)
        if index in (0, len(totals)):
            return totals[max(index - 1, 0)]
        fraction = (time - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        return totals[index - 1] + fraction * (totals[index] - totals[index - 1])
