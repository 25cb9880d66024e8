"""The right answers, from a table of the readings that count."""

from collections.abc import Iterator

import numpy
from cutoffs.record import BIN_MS, TAGS
from cutoffs.roads import Map
from wire import CLASSES

UNMATCHED, SPEEDS = "", 4000


class Truth:
    """`table` has a column for each field of a reading, in order of `second`. A reading may count from the cut-off `soonest`, and must from `latest`."""

    def __init__(self, table: dict[str, numpy.ndarray], maps: dict[str, Map], bin_ms: int = BIN_MS) -> None:
        self.table, self.maps, self.bin_ms = table, maps, bin_ms
        self.names = {name: number for number, name in enumerate(sorted({UNMATCHED, *(name for roads in maps.values() for name in roads.segments())}))}
        self.matches = {}
        for version, roads in maps.items():
            segment, close = roads.match(table["x"], table["y"], table["speed"], table["heading"])
            self.matches[version] = numpy.array([self.names[name] for name in (*roads.segments(), UNMATCHED)], numpy.int16)[segment], close
        self.matches[None] = self.matches_by_bin()

    def matches_by_bin(self) -> tuple[numpy.ndarray, numpy.ndarray]:
        """A step of history may have several versions: each bin has the one that held at its start."""
        segment, close, bins = 0, False, self.table["second"] * 1000 // self.bin_ms * self.bin_ms
        for version, roads in self.maps.items():
            segment, close = (numpy.where(bins >= roads.since_ms, new, old) for new, old in zip(self.matches[version], (segment, close)))
        return segment, close

    def select(self, query: dict, start: int, end: int, tags: list[str] | None) -> numpy.ndarray:
        """Returns the rows of a period that pass a query's filters, with other tags in place of its own."""
        first, beyond = numpy.searchsorted(self.table["second"], [start // 1000, end // 1000])
        column = {name: values[first:beyond] for name, values in self.table.items()}
        chosen = column["speed"] >= round(100 * query.get("min_speed_mps", 0))
        if "box" in query:
            west, south, east, north = query["box"]
            chosen &= (west <= column["x"]) & (column["x"] <= east) & (south <= column["y"]) & (column["y"] <= north)
        if "classes" in query:
            chosen &= numpy.isin(CLASSES, query["classes"])[column["kind"]]
        if "chooses" in query:
            chosen &= query["chooses"](column["second"])
        if tags:
            chosen &= numpy.isin(TAGS, tags)[column["tag"]]
        if "heading_deg" in query:
            (low, high), heading = query["heading_deg"], column["heading"]
            chosen &= (heading >= 0) & ((heading - low) % 360 <= (high - low) % 360)
        return first + numpy.flatnonzero(chosen)


class Place:
    """The readings of one query, or of one segment of it."""

    def __init__(self, truth: Truth, rows: numpy.ndarray, version: str | None = None) -> None:
        self.second, self.speed, self.soonest, self.latest = (truth.table[name][rows] for name in ("second", "speed", "soonest", "latest"))
        self.close = truth.matches[version][1][rows] if truth.maps else None

    def counted(self, answer: dict) -> tuple[numpy.ndarray, int]:
        """Returns the rows that an answer must count, and how many it may."""
        first, beyond = numpy.searchsorted(self.second, [answer["start_ms"] // 1000, answer["end_ms"] // 1000])
        cutoff = answer["cutoff_ms"]
        return first + numpy.flatnonzero(self.latest[first:beyond] <= cutoff), int(numpy.count_nonzero(self.soonest[first:beyond] <= cutoff))


def test_figures(query: dict, answer: dict, speeds: numpy.ndarray) -> Iterator[tuple[str, bool, object]]:
    """Yields a promise, whether the answer keeps it for these speeds, and the true figure."""
    counts = numpy.bincount(speeds, minlength=SPEEDS)
    weights = counts * numpy.arange(SPEEDS) if query.get("weight") == "distance" else counts
    yield "A1", (answer["status"] == "ok") == bool(weights.sum()), "status"
    if "standing" in answer and len(speeds):
        yield "A7", abs(answer["standing"] - counts[0] / len(speeds)) < 1e-9, ("standing", counts[0])
    if not weights.sum():
        return
    mean, shares = weights @ numpy.arange(SPEEDS) / weights.sum() / 100, numpy.append(0, weights.cumsum()) / weights.sum()
    yield "A7", abs(answer.get("mean_mps", 0) - mean) <= 0.000501 and len(answer.get("values", ())) == len(query["quantiles"]), mean
    for value in answer.get("values", ()):
        quantile, (speed, low, high) = value["quantile"], (min(SPEEDS - 1, round(value[name] * 100)) for name in ("speed_mps", "low_mps", "high_mps"))
        off = max(shares[speed] - quantile, quantile - shares[speed + 1])
        yield "A2", off - 1e-9 <= answer.get("error", 0) <= query["epsilon"], off
        yield "A3", shares[low] - 1e-9 <= quantile <= shares[high + 1] + 1e-9, value
    for above in answer.get("above", ()):
        share = 1 - shares[round(above["speed_mps"] * 100) + 1]
        yield "A7", above["low"] - 1e-9 <= share <= above["high"] + 1e-9 and above["high"] - above["low"] <= 2 * query["epsilon"] + 1e-9, ("above", share)
