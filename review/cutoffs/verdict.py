"""Holds a record against the promises about cut-offs and the archive.

An acknowledgement states from which cut-off its reading counts, and the archive's files must agree. They also settle the readings
that were never acknowledged. That leaves no doubt, and every answer must be exact.
"""

import re
from collections import Counter, defaultdict
from pathlib import Path

import numpy
from cutoffs.clients import BIN_MS, HORIZON_MS, Record
from pyarrow import parquet
from wire import CLASSES, attributes, closed_windows

NEVER = 1 << 62
SETTLING_MS = 8000
COUNTED_WITHIN_MS = 2000


def archived_rows(store: Path) -> dict[tuple, list[tuple]]:
    """From a second and a place to the speeds, headings, classes and delays there. Where files overlap, the day's stands."""
    rows, owners = defaultdict(list), {}
    for path in sorted(store.glob("*/_archive/**/*.parquet")):
        home = re.search(r"_h(\d+)", path.name)[1]
        table = parquet.ParquetFile(path).read(["second", "lon_e7", "lat_e7", "speed_cmps", "heading_deg", "class", "delay_s"])
        for row in zip(*table.to_pydict().values()):
            if owners.setdefault((home, row[0] + row[6]), path) == path:
                rows[row[:3]].append(row[3:])
    return rows


class Verdict:
    def __init__(self, record: Record, store: Path) -> None:
        self.record, self.tried, self.broken, self.figures = record, Counter(), defaultdict(list), Counter()
        for demand in record.demands:
            self.test(*demand)
        counted = numpy.array(sorted(self.check_readings(archived_rows(store))))
        self.second, self.x, self.y, self.speed, self.heading, self.kind, self.soonest, self.latest = counted.T.copy()
        ends = {}
        for source, at, query, answer in record.answers:
            self.figures[f"{source.split()[0]} {answer['status']}"] += 1
            if source.startswith("live"):
                self.check_stream(ends, source, at, query, answer)
            if answer["status"] in ("ok", "empty"):
                self.check_cutoff(source, at, query, answer)
                self.check_numbers(source, at, query, answer)
            else:
                self.test("A5", not answer.get("count") and not answer.get("values") and answer.get("covered", 0) < 1, at, source, answer)
        self.check_last_windows(ends)

    def test(self, promise: str, kept: bool, at: int, *evidence: object) -> None:
        self.tried[promise] += 1
        if not kept:
            self.broken[promise].append((at, evidence))

    def graces_of(self, second: int) -> list[int]:
        return sorted(grace["grace_ms"] for grace in self.record.graces if grace.get("from_ms", 0) <= second * 1000) or [self.record.first_ms]

    def possible_graces_of(self, second: int) -> list[int]:
        """Includes those that only some groups are stated to have."""
        return sorted({*self.graces_of(second), *(grace["grace_ms"] for grace in self.record.graces if grace.get("partly_from_ms", NEVER) <= second * 1000)})

    def calm(self, start: int, end: int, word: str = "") -> bool:
        return not any(since < end and start < until + SETTLING_MS and word in name for name, since, until in self.record.faults)

    def check_readings(self, archive: dict[tuple, list[tuple]]) -> list[tuple]:
        """Returns the readings that may count, each with the soonest and the latest time from which it can count."""
        tries, counted = defaultdict(list), []
        for station, sent, acked, readings, verdicts in self.record.batches:
            for reading, verdict in zip(readings, verdicts):
                tries[tuple(reading)].append((self.record.first_ms if verdict == "saved" else verdict, sent, acked, station))
        for reading, told in tries.items():
            _, taken, x, y, speed = reading
            second, at = taken // 1000, told[0][1]
            end, graces, said = second * 1000 + 1000, self.possible_graces_of(second), {one[0] for one in told}
            saved = min((verdict for verdict in said if isinstance(verdict, int)), default=0)
            self.check_statuses(reading, told, end, graces, saved)
            heading, kind = attributes(reading)
            fields, rows = (speed, -1 if heading is None else heading, CLASSES.index(kind)), archive.pop((second, x, y), [])
            doubtful = not saved and "late" not in said and "unknown" in said
            self.figures["saved late" if saved > self.record.first_ms else "saved" if saved else "in doubt" if doubtful else "refused"] += 1
            self.figures["saved again"] += sum(isinstance(one[0], int) for one in told) > 1
            self.test("V1", len(rows) == bool(saved) or doubtful and len(rows) == 1 or self.record.lossy and not rows, at, reading, "archived as", rows, told)
            if rows:
                grace = self.record.first_ms + rows[0][3] * 1000
                self.test("V2", rows[0][:3] == fields and grace <= graces[-1] and grace == (saved or grace), at, reading, fields, "archived as", rows, told)
                counted.append((second, x, y, *fields, end + grace, end + grace))
            elif saved or doubtful and self.record.lossy:
                counted.append((second, x, y, *fields, end + (saved or self.record.first_ms), end + (saved or NEVER)))
        for place, rows in archive.items():
            self.test("V1", False, place[0] * 1000, "never sent", place, rows)
        return counted

    def check_statuses(self, reading: tuple, told: list[tuple], end: int, graces: list[int], saved: int) -> None:
        last = self.graces_of(end // 1000 - 1)[-1]
        for verdict, sent, acked, _ in told:
            if verdict == "late":
                self.test("G1", not saved, acked, reading, told)
                self.test("G2", acked >= end + last - 60 or not self.calm(sent - 12_000, acked, "clocks"), acked, "late too soon", reading, graces, told)
            elif verdict == "expired":
                self.test("R3", acked >= reading[1] + last + HORIZON_MS or not self.calm(sent - 12_000, acked, "clocks"), acked, "expired too soon", reading, told)
            elif isinstance(verdict, int):
                self.test("G1", verdict == saved, acked, "two ages", reading, told)
                self.test("G2", verdict <= graces[-1] and (verdict - self.record.first_ms) % 1000 == 0, acked, "no cut-off of its second", reading, graces, told)
                prompt = verdict == self.record.first_ms or end + verdict <= acked + COUNTED_WITHIN_MS
                self.test("G8", prompt or not self.calm(sent - 12_000, acked, "clocks"), acked, "hidden for", end + verdict - acked, reading, told)
            else:
                self.test("G2", verdict in ("unknown", "shed") or not self.calm(sent, acked, "clocks"), acked, reading, told)

    def check_stream(self, ends: dict, source: str, at: int, query: dict, answer: dict) -> None:
        key, end = (source, answer["query"]), answer["end_ms"]
        expected = ends[key] + query["refresh_s"] * 1000 if key in ends else query["first_end_ms"]
        self.test("S1", answer.get("first_end_ms", end) == expected, at, source, "expected", expected, answer)
        ends[key] = end
        closed = closed_windows(query, answer, at, query.get("deleted"))
        for closed_end, waiting in closed:
            self.check_time(source, max(closed_end, query["deleted"]), query, answer, (closed_end - query["window_s"] * 1000, closed_end), waiting)
        if not closed:
            self.check_time(source, at, query, answer, (answer["start_ms"], end), answer["status"] in ("ok", "empty"))

    def check_time(self, source: str, at: int, query: dict, answer: dict, window: tuple[int, int], whole: bool) -> None:
        start, end = window
        cutoff = end + query["grace_ms"]
        if self.calm(start, at) and cutoff > query["made"] + 5000:
            self.test("G6", whole and at <= cutoff + 2000, at, source, at - cutoff, "ms after its cut-off", answer)
        elif self.calm(end, at) and cutoff > query["made"] + 5000 and not self.record.lossy:
            self.test("G7", whole, at, source, answer)

    def check_last_windows(self, ends: dict) -> None:
        ended = self.record.ended
        for source in {source for source, _ in ends}:
            for name, query in self.record.queries.items():
                owed = ends[source, name] + query["refresh_s"] * 1000 if (source, name) in ends else query["first_end_ms"]
                self.test("S3", "deleted" in query or owed > ended, ended, source, name, "stopped before", owed)

    def check_cutoff(self, source: str, at: int, query: dict, answer: dict) -> None:
        end, cutoff = answer["end_ms"], answer["cutoff_ms"]
        stated = cutoff == end + query["grace_ms"] if source.startswith("live") else cutoff >= end + self.record.first_ms
        self.test("G4", stated and (source != "history" or cutoff % BIN_MS == self.record.first_ms), at, source, answer)
        whole = cutoff >= end + self.possible_graces_of(end // 1000 - 1)[-1]
        self.test("G5", whole if answer["final"] else cutoff < end + self.graces_of(NEVER)[-1], at, source, answer)

    def check_numbers(self, source: str, at: int, query: dict, answer: dict) -> None:
        window = slice(*numpy.searchsorted(self.second, [answer["start_ms"] // 1000, answer["end_ms"] // 1000]))
        (west, south, east, north), x, y = query["box"], self.x[window], self.y[window]
        chosen = (west <= x) & (x <= east) & (south <= y) & (y <= north)
        if "classes" in query:
            chosen &= numpy.isin(self.kind[window], [CLASSES.index(kind) for kind in query["classes"]])
        if "heading_deg" in query:
            (first, last), heading = query["heading_deg"], self.heading[window]
            chosen &= (heading >= 0) & ((heading - first) % 360 <= (last - first) % 360)
        speeds = self.speed[window][chosen & (self.latest[window] <= answer["cutoff_ms"])]
        count, most = answer.get("count", 0), int((chosen & (self.soonest[window] <= answer["cutoff_ms"])).sum())
        self.test("G3", len(speeds) <= count <= most, at, source, f"counts {count}, truly {len(speeds)} to {most}", answer, query)
        weights = numpy.bincount(speeds, speeds if query.get("weight") == "distance" else None, 4000)
        if count != len(speeds) or not weights.sum():
            return
        mean, shares = weights @ numpy.arange(len(weights)) / weights.sum() / 100, numpy.append(0, weights.cumsum()) / weights.sum()
        self.test("A7", abs(answer.get("mean_mps", 0) - mean) <= 0.000501 and len(answer.get("values", ())) == len(query["quantiles"]), at, source, mean, answer)
        for value in answer.get("values", ()):
            quantile, (speed, low, high) = value["quantile"], (min(3999, round(value[name] * 100)) for name in ("speed_mps", "low_mps", "high_mps"))
            off = max(shares[speed] - quantile, quantile - shares[speed + 1])
            self.test("A2", off - 1e-9 <= answer.get("error", 0) <= query["epsilon"], at, source, off, answer)
            self.test("A3", shares[low] - 1e-9 <= quantile <= shares[high + 1] + 1e-9, at, source, value, answer)

    def during(self, at: int) -> str:
        return next((f"{name} at {since}" for name, since, _ in reversed(self.record.faults) if since <= at), "the start")

    def report(self) -> None:
        print(dict(sorted(self.figures.items())))
        print("held:", ", ".join(f"{promise} ({count:,})" for promise, count in sorted(self.tried.items()) if promise not in self.broken))
        for promise, breaks in sorted(self.broken.items()):
            print(f"{promise} BROKEN: {len(breaks):,} of {self.tried[promise]:,}")
            by_fault = defaultdict(list)
            for at, evidence in breaks:
                by_fault[self.during(at)].append((at, evidence))
            for name, some in by_fault.items():
                print(f"    {len(some)} after {name}, as at {some[0][0]}:", " ".join(map(str, some[0][1]))[:700])
