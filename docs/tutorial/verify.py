"""Works out the figures of the tutorial's two tables again from readings.csv, with DuckDB."""

import csv
import datetime
import itertools
from collections.abc import Callable

import duckdb

duckdb.sql("CREATE TABLE readings AS FROM 'readings.csv'")

def verify(row: dict[str, str], name: str, quantile: float, where: str, weight: str,
           keep: Callable[[datetime.datetime], bool] = lambda at: True) -> int:
    start, end = (datetime.datetime.fromisoformat(row[edge]).timestamp() * 1000 for edge in ("start", "end"))
    found = duckdb.sql(f"SELECT speed_mps, round({weight}), t_ms FROM readings WHERE t_ms >= {start} AND t_ms < {end} AND {where} ORDER BY 1").fetchall()
    found = [r for r in found if keep(datetime.datetime.fromtimestamp(r[2] / 1000))]
    running = list(itertools.accumulate(r[1] for r in found))
    exact = 3.6 * next(r[0] for r, upto in zip(found, running) if upto >= quantile * running[-1])
    assert len(found) == int(row["readings"]), row
    assert float(row[name + "_low_kmh"]) - 1e-6 <= exact <= float(row[name + "_high_kmh"]) + 1e-6, (exact, row)
    return 1

agreed = sum(verify(row, "p85", 0.85, "heading_deg = 0", "100 * speed_mps") for row in csv.DictReader(open("quarter-hours.csv")))
for row, south in zip(csv.DictReader(open("buses.csv")), (52.06, 52.07, 52.08)):
    stretch = f"class = 'bus' AND heading_deg = 0 AND lat BETWEEN {south:.2f} AND {south + 0.01:.2f}"
    agreed += verify(row, "p50", 0.5, stretch, "1", lambda at: at.weekday() < 5 and 7 <= at.hour < 10)
print(agreed, "figures agree with DuckDB")
