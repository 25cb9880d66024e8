"""Prints a row of CSV for each report that run.sh made. The columns are those of results.csv."""
import json
import os
import sys


def row(path):
    name = os.path.basename(path).rsplit(".", 2)[0]
    try:
        with open(path) as f:
            r = json.load(f)
    except ValueError:
        return [name, "did not finish"]
    response, series = r.get("plan_response", {}), r["by_second"]
    # The first second of the surge in which 5% of what it had added was lost.
    start, base = r["profile"]["seconds"] // 4, r["profile"]["rate"]
    crowd = 3 * 49 * base / r["profile"]["stations"]
    overrun = [s for s in range(8) if response and series["saved"][start + s] < base + 0.95 * crowd * min(1, (s + 1) / 5)]
    return [
        name, r["profile"]["seed"], f'{100 * r["unsaved_fraction"]:.2g}', f'{100 * r["complete_fraction"]:.5g}',
        r["latency_ms"]["p50"], r["latency_ms"]["p99"], r["far_latency_ms"]["p99"], r["wrong"],
        overrun[0] if overrun else "", *(f'{response.get(k, 0):.1f}' for k in ("split_at_s", "moved_at_s")),
        *(response.get(k, 0) for k in ("split_again", "most_parts", "most_thinned")),
        f'{r["worst_error_over_bound"]:.2f}', f'{r["machines"][0]["busiest_station_cores"]:.3f}',
    ]


for path in sys.argv[1:]:
    print(*("inf" if cell is None else cell for cell in row(path)), sep=",")
