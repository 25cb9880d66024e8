"""Holds a record against the promises.

An acknowledgement states from which cut-off its reading counts, and the archive's files must agree. They also settle the readings
that were never acknowledged. That leaves no doubt, and every answer must be exact.
"""

from collections import defaultdict
from functools import cache

import numpy
from cutoffs.ledger import NEVER, Ledger
from cutoffs.observed import check_observed, offered_of
from cutoffs.record import BIN_MS, TAGS, Record
from cutoffs.tally import Tally
from cutoffs.truth import UNMATCHED, Place, Truth, test_figures
from wire import closed_windows

UNTIMED = "live kafka", "live roaming"  # They stop and start again at will, and follow only some queries.


def table_of(ledger: Ledger) -> dict[str, numpy.ndarray]:
    rows = numpy.flatnonzero(ledger.soonest < NEVER)
    rows = rows[ledger.second[rows].argsort(kind="stable")]
    sealed = 1000 * ledger.second[rows] + 1000 + ledger.record.first_ms
    return {name: ledger.readings[name][rows] for name in ("x", "y", "speed", "heading", "kind", "tag")} | {
        "second": ledger.second[rows], "soonest": sealed + 1000 * ledger.soonest[rows].astype(int), "latest": sealed + 1000 * ledger.latest[rows].astype(int)}


def check_numbers(tally: Tally, truth: Truth, query: dict, heard: list[tuple[str, int, dict]]) -> None:
    """Counts all of one query's answers again."""
    start, end = min(answer["start_ms"] for *_, answer in heard), max(answer["end_ms"] for *_, answer in heard)

    @cache
    def rows_with(tags: tuple[str, ...]) -> numpy.ndarray:
        return truth.select(query, start, end, list(tags))

    @cache
    def place(segment: str | None, version: str | None, tags: tuple[str, ...] = tuple(query.get("tags", ()))) -> Place:
        rows = rows_with(tags)
        return Place(truth, rows if segment is None else rows[truth.matches[version][0][rows] == truth.names[segment]], version)

    @cache
    def unmatched(version: str, start: int, end: int, cutoff: int) -> range:
        rows, most = place(UNMATCHED, version).counted({"start_ms": start, "end_ms": end, "cutoff_ms": cutoff})
        return range(len(rows), most + 1)

    checked = set()
    for source, at, answer in heard:
        if (text := repr(answer)) in checked:
            continue
        checked.add(text)
        segment, version, count = answer.get("segment"), answer.get("network_version"), answer.get("count", 0)
        own = place(segment, version)
        rows, most = own.counted(answer)
        tally.test("G3" if segment is None else "N2", len(rows) <= count <= most, at, source, f"counts {count}, truly {len(rows)} to {most}", answer, query)
        if count != len(rows):
            continue
        for promise, kept, figure in test_figures(query, answer, own.speed[rows]):
            tally.test(promise, kept, at, source, figure, answer)
        if query.keys() & {"tags", "classes", "heading_deg"} == {"tags"} and answer.get("without_tag") != -1:
            untagged, most = place(segment, version, (TAGS[0],)).counted(answer)
            tally.test("N4", len(untagged) <= answer.get("without_tag", 0) <= most, at, source, "without a tag are", len(untagged), answer)
        if segment is not None:
            tally.test("N3", answer.get("close_calls", 0) == own.close[rows].sum(), at, source, "close calls are", own.close[rows].sum(), answer)
        if "unmatched" in answer:
            right = unmatched(version, answer["start_ms"], answer["end_ms"], answer["cutoff_ms"])
            tally.test("N3", answer["unmatched"] in right, at, source, "unmatched are", right, answer)


class Verdict(Tally):
    def __init__(self, record: Record, archived: numpy.ndarray) -> None:
        super().__init__(record)
        for demand in record.demands:
            self.test(*demand)
        ledger = Ledger(record, self, archived)
        truth, offered = Truth(table_of(ledger), record.maps), offered_of(ledger)
        self.ends, self.rows, by_query = {}, defaultdict(list), {}
        for source, at, query, answer in record.answers:
            self.figures[f"{source.split()[0]}{' segment' * ('segment' in answer)} {answer['status']}"] += 1
            if source.startswith("live") and self.ends_a_window(source, at, query, answer):
                self.check_stream(source, at, query, answer)
            if answer["status"] in ("ok", "empty"):
                self.check_cutoff(source, at, query, answer)
                by_query.setdefault(id(query), (query, []))[1].append((source, at, answer))
            else:
                self.test("A5", not answer.get("count") and not answer.get("values") and answer.get("covered", 0) < 1, at, source, answer)
        for query, heard in by_query.values():
            check_numbers(self, truth, query, heard)
            check_observed(self, offered, query, heard)
        self.check_last_windows()

    def ends_a_window(self, source: str, at: int, query: dict, answer: dict) -> bool:
        """A network's window has each segment of the map that held at its start, once. A gap may cut it short."""
        rows = self.rows[source, answer["query"]]
        if "segment" not in answer:
            rows.clear()
            return True
        rows.append(answer)
        if answer.get("rows_left"):
            return False
        version = [version for version, roads in self.record.maps.items() if roads.since_ms <= answer["start_ms"]][-1]
        found = sorted((row["segment"], row["end_ms"], row.get("network_version", version)) for row in rows)
        right = sorted((segment, answer["end_ms"], version) for segment in self.record.maps[version].segments())
        self.test("N1", found == right, at, source, f"{len(found)} rows of {len(right)}", set(found) ^ set(right), answer)
        for row in rows[:-1]:
            self.check_time(source, at, query, row, (row["start_ms"], row["end_ms"]), row["status"] in ("ok", "empty"))
        rows.clear()
        return True

    def check_stream(self, source: str, at: int, query: dict, answer: dict) -> None:
        key, end = (source, answer["query"]), answer["end_ms"]
        expected = self.ends[key] + query["refresh_s"] * 1000 if key in self.ends else query["first_end_ms"]
        self.test("S1", answer.get("first_end_ms", end) == expected, at, source, "expected", expected, answer)
        self.ends[key] = end
        closed = closed_windows(query, answer, at, query.get("deleted"))
        for closed_end, waiting in closed:
            self.check_time(source, max(closed_end, query["deleted"]), query, answer, (closed_end - query["window_s"] * 1000, closed_end), waiting)
        if not closed:
            self.check_time(source, at, query, answer, (answer["start_ms"], end), answer["status"] in ("ok", "empty"))

    def check_time(self, source: str, at: int, query: dict, answer: dict, window: tuple[int, int], whole: bool) -> None:
        start, end = window
        cutoff = end + query["grace_ms"]
        if source in UNTIMED or cutoff <= query["made"] + 5000 or self.record.may_lack(start, end):
            return
        if self.calm(start, at):
            self.test("G6", whole and at <= cutoff + 2000, at, source, at - cutoff, "ms after its cut-off", answer)
        elif self.calm(end, at):
            self.test("G7", whole, at, source, answer)
        elif all(fault.seamless for fault in self.faults_in(end, at)):
            self.test("T2", whole, at, source, at - cutoff, "ms after its cut-off", answer)

    def check_last_windows(self) -> None:
        ended = self.record.ended
        for source in {source for source, _ in self.ends}:
            for name, query in self.record.queries.items():
                owed = self.ends[source, name] + query["refresh_s"] * 1000 if (source, name) in self.ends else query["first_end_ms"]
                excused = "deleted" in query or source in UNTIMED and (source, name) not in self.ends
                self.test("S3", excused or owed > ended, ended, source, name, "stopped before", owed)

    def check_cutoff(self, source: str, at: int, query: dict, answer: dict) -> None:
        end, cutoff = answer["end_ms"], answer["cutoff_ms"]
        stated = cutoff == end + query["grace_ms"] if source.startswith("live") else cutoff >= end + self.record.first_ms
        self.test("G4", stated and (source != "history" or cutoff % BIN_MS == self.record.first_ms), at, source, answer)
        whole = cutoff >= end + self.last_grace(end // 1000 - 1, "partly_from_ms")
        self.test("G5", whole if answer["final"] else cutoff < end + self.last_grace(1 << 40), at, source, answer)
