"""Formats figures and tables."""

import math
from collections.abc import Iterable, Sequence


def format_cell(value: object) -> str:
    """A list becomes its elements. Infinity is what did not happen within a phase, and NaN what was not measured."""
    match value:
        case list() | tuple():
            return "; ".join(map(format_cell, value))
        case float() if math.isnan(value):
            return "-"
        case float() if math.isinf(value):
            return "never"
        case int() | float():
            return f"{value:,.0f}" if abs(value) >= 10 else f"{value:.2g}"
    return str(value).replace("|", "\\|").replace("\n", " ")


def format_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = ["| " + " | ".join(map(format_cell, row)) + " |" for row in (header, *rows)]
    return "\n".join([f"## {title}", "", lines[0], "|---" * len(header) + "|", *lines[1:], "", ""])
