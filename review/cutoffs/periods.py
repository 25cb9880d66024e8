"""Imports 80 days of readings, and asks about long periods of segments' history while the compactor sums them and is killed. In review/:

    python3 -m cutoffs.periods ../bin/gridline NEW_FOLDER

Some days are then replaced by another import, which outdates their sums.
"""

import argparse
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from random import Random
from urllib.parse import urlencode
from zoneinfo import ZoneInfo

import numpy
import pyarrow
from cutoffs.readers import body_of
from cutoffs.record import CITY, SOUTH, TAGS, WEST, Record
from cutoffs.roads import Map, invent_streets
from cutoffs.tally import Tally
from cutoffs.truth import Truth
from cutoffs.verdict import check_numbers
from local import Local
from pyarrow import parquet
from wire import CLASSES, now_ms

BIN_S, DAY_S, DAYS = 300, 86_400, 80
ZONES = ["UTC", "Europe/London", "America/St_Johns", "Asia/Kathmandu"]
WEEKDAYS = {"": range(7), "mon-fri": range(5), "sat,sun": (5, 6)}
HOURS = {"": range(24), "7-10": (7, 8, 9), "20-6": (20, 21, 22, 23, *range(6))}
PLAIN = {"quantiles": [0.5, 0.85], "window_s": 300, "refresh_s": 60}
QUERIES = {"roads": PLAIN | {"network": "city", "epsilon": 0.01}, "exact": PLAIN | {"network": "city", "epsilon": 0, "weight": "distance", "tags": TAGS[1:3]},
           "box": PLAIN | {"box": (WEST, SOUTH, WEST + 333_333, SOUTH + 301_000), "epsilon": 0.01, "thresholds_mps": [13.89]}}


class Periods:
    def __init__(self, local: Local, seed: int) -> None:
        self.local, self.random, self.draw, self.tally = local, Random(seed), numpy.random.default_rng(seed), Tally(Record(500))
        self.roads = Map(invent_streets(self.random, CITY, (WEST + 100_000, SOUTH + 100_000), 15), 8, False)
        self.last = now_ms() // 1000 // DAY_S * DAY_S - DAY_S
        self.first, self.table, self.truth, self.vehicles = self.last - DAYS * DAY_S, {}, None, 0
        self.version = self.call("PUT", "/v1/networks/city", self.roads.body())["version"]
        for name, query in QUERIES.items():
            self.call("PUT", "/v1/queries/" + name, body_of(query))
        self.clocks = {zone: numpy.array([(at.weekday(), at.hour) for at in (datetime.fromtimestamp(second, ZoneInfo(zone))
                                                                             for second in range(self.first, self.last, BIN_S))]).T for zone in ZONES}

    def call(self, method: str, path: str, body: dict | None = None) -> dict:
        reply, _ = self.local.cluster.insist(self.random, method, path, body)
        if reply.status not in (200, 201):
            raise RuntimeError(f"{method} {path}: {reply}")
        return reply.body

    def replace(self, start: int, end: int, count: int) -> None:
        """Imports new readings in place of all those of a period."""
        draw, pieces = self.draw, numpy.array([piece for street in self.roads.streets for piece in street.pieces()])
        pieces = pieces[(draw.random(count) ** 3 * len(pieces)).astype(int)]
        x, y = (pieces[:, :2] + (pieces[:, 2:] - pieces[:, :2]) * draw.random((count, 1)) + draw.normal(0, 900, (count, 2))).astype(int).T
        new = {"second": draw.integers(start, end, count), "x": x, "y": y, "speed": numpy.maximum(draw.integers(-200, 4000, count), 0),
               "heading": draw.integers(0, 360, count), "kind": draw.integers(0, len(CLASSES), count), "tag": draw.integers(0, len(TAGS), count)}
        file, self.vehicles = self.local.folder / "readings.parquet", self.vehicles + count
        rows = pyarrow.table({"vehicle": self.vehicles + numpy.arange(count), "time_ms": 1000 * new["second"] + draw.integers(0, 1000, count), "lon": x / 1e7,
                              "lat": y / 1e7, "speed_mps": new["speed"] / 100, "heading_deg": new["heading"], "class": numpy.array(CLASSES)[new["kind"]],
                              "tag": numpy.array(TAGS)[new["tag"]]})
        parquet.write_table(pyarrow.concat_tables([rows, rows[:count // 10]]), file)
        covers = "..".join(datetime.fromtimestamp(at, UTC).strftime("%FT%TZ") for at in (start, end))
        subprocess.run([self.local.program, "history", "import", file, "--covers", covers, "--trust-speeds", "--dir", self.local.manifest_path.parent], check=True)
        if self.table:
            kept = (self.table["second"] < start) | (self.table["second"] >= end)
            new = {name: numpy.append(self.table[name][kept], values) for name, values in new.items()}
        order = new["second"].argsort()
        self.table = {name: values[order] for name, values in new.items()}
        self.truth = Truth(self.table | {"soonest": 0 * order, "latest": 0 * order}, {self.version: self.roads})

    def chooser(self, zone: str, days: object, hours: object) -> Callable[[numpy.ndarray], numpy.ndarray]:
        chosen = numpy.isin(self.clocks[zone][0], days) & numpy.isin(self.clocks[zone][1], hours)
        return lambda seconds: chosen[(seconds - self.first) // BIN_S]

    def ask(self) -> None:
        random = self.random
        unit = random.choice([BIN_S, 3600, DAY_S, DAY_S])
        start, end = random.choice([(self.first, self.last), sorted(random.sample(range(self.first, self.last + 1, unit), 2))])
        name, zone, days, hours = random.choice(list(QUERIES)), random.choice(ZONES), random.choice(["", *WEEKDAYS]), random.choice(["", *HOURS])
        step = random.choice([end - start, end - start, min(end - start, random.choice([DAY_S, 7 * DAY_S, 5 * 3600, 31 * DAY_S]))])
        end = min(end - (end - start) % step, start + 40 * step)
        asked = {"from_ms": 1000 * start, "to_ms": 1000 * end, "step_s": step, "tz": zone, "days": days, "hours": hours}
        answers = self.call("GET", f"/v1/queries/{name}/history?" + urlencode({key: value for key, value in asked.items() if value}))["answers"]
        whole = [(str(asked), now_ms(), answer) for answer in answers if answer["status"] in ("ok", "empty")]
        owed = (end - start) // step * (len(self.roads.segments()) if "network" in QUERIES[name] else 1)
        self.tally.test("H1", len(whole) == len(answers) == owed, now_ms(), name, asked, f"{len(whole)} of {len(answers)} have numbers, of {owed}")
        if whole:
            check_numbers(self.tally, self.truth, QUERIES[name] | {"chooses": self.chooser(zone, WEEKDAYS[days], HOURS[hours])}, whole)

    def sums(self) -> set[Path]:
        return {path for path in self.local.folder.glob("cluster/history/*/_segmentsums/**/*") if path.is_file()}

    def ask_until_summed(self, seconds: int) -> None:
        """Kills the gateways whenever they are seen to have made sums, up to three times. Ends a minute after the last new ones."""
        before, changed, kills, deadline = self.sums(), None, 0, time.monotonic() + seconds
        while time.monotonic() < min(deadline, changed + 60 if changed else deadline):
            self.ask()
            time.sleep(0.5)
            if (sums := self.sums()) - before:
                before, changed, kills = sums, time.monotonic(), kills + 1
                if kills <= 3:
                    self.local.kill(self.local.named("gateway"))
                    self.local.restart(self.local.named("gateway"))
        self.tally.test("set up", bool(changed), now_ms(), "no sums were made")
        print(len(before), "files of sums", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=Random().randrange(10**6))
    options = parser.parse_args()
    options.folder.mkdir()
    print("seed", options.seed, flush=True)
    with Local(options.program.resolve(), options.folder.resolve(), {"bbox": [value / 1e7 for value in CITY], "shards": 3, "late_s": 120}) as local:
        periods = Periods(local, options.seed)
        periods.replace(periods.first, periods.last, 2_000_000)
        periods.ask_until_summed(900)
        start = periods.first + periods.random.randrange(10, 60) * DAY_S + 7 * BIN_S
        periods.replace(start, start + 3 * DAY_S, 50_000)
        periods.ask_until_summed(900)
    periods.tally.report()
    return int(bool(periods.tally.broken))


if __name__ == "__main__":
    sys.exit(main())
