"""Plots the CSV of placement_benchmark, read from standard input.

Usage: build/bin/placement_benchmark | /usr/bin/python3 bench/placement/plot.py OUTPUT.png
"""

import csv
import sys
from collections.abc import Iterable

from matplotlib.figure import Figure

MIN_REQUESTS_PER_POINT = 300
# Title, CSV column, scale, and whether only requests with small arrays count.
PANELS = [
    ("Refused, arrays up to 1/8 stage (%)", "refusals", 100.0, True),
    ("Refused, all sizes (%)", "refusals", 100.0, False),
    ("Neighbors moved per request", "moved_neighbors", 1.0, False),
    ("Thousand words copied per request", "copied_words", 0.001, False),
]


def compute_means(rows: Iterable[dict[str, str]], column: str) -> dict[int, float]:
    """Returns the mean of `column` per request, by utilization in percent."""
    sums: dict[int, list[int]] = {}
    for row in rows:
        totals = sums.setdefault(int(row["utilization_percent"]), [0, 0])
        totals[0] += int(row[column])
        totals[1] += int(row["requests"])
    return {
        percent: total / request_count
        for percent, (total, request_count) in sorted(sums.items())
        if request_count >= MIN_REQUESTS_PER_POINT
    }


def main() -> None:
    rows = list(csv.DictReader(sys.stdin))
    figure = Figure(figsize=(10, 6.5), layout="constrained")
    for index, (title, column, scale, small_only) in enumerate(PANELS):
        axes = figure.add_subplot(2, 2, index + 1, title=title, xlabel="Utilization (%)")
        axes.grid(alpha=0.3)
        for allocator in dict.fromkeys(row["allocator"] for row in rows):
            selected = (
                row
                for row in rows
                if row["allocator"] == allocator and (row["small_arrays"] == "1" or not small_only)
            )
            means = compute_means(selected, column)
            axes.plot(list(means), [scale * mean for mean in means.values()], ".-", label=allocator)
        axes.legend()
    figure.savefig(sys.argv[1], dpi=90)


if __name__ == "__main__":
    main()
