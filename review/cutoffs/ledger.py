"""Works out from the acknowledgements and the archive's files which readings count, and from when. Holds the two against each other."""

import re
from collections.abc import Callable
from pathlib import Path

import numpy
from cutoffs.record import EARLY, EXPIRED, HORIZON_MS, INVALID, LATE, MALFORMED, SAVED_AT_SOME_AGE, SHED, SOUTH, TAGS, UNKNOWN, WEST, Batch, Record
from cutoffs.tally import Tally
from pyarrow import array, compute, parquet

NEVER = 30_000  # an age
COUNTED_WITHIN_MS = 2000
ROW = numpy.dtype([("place", "i8"), ("speed", "i2"), ("heading", "i2"), ("kind", "i1"), ("tag", "i1"), ("age", "i2"), ("may_repeat", "?")])


def place(second: numpy.ndarray, x: numpy.ndarray, y: numpy.ndarray) -> numpy.ndarray:
    return second.astype(numpy.int64) % (1 << 22) << 40 | x.astype(numpy.int64) - WEST << 20 | y - SOUTH


def archived_rows(store: Path) -> numpy.ndarray:
    """Where files overlap, the day's stands."""
    parts, owners = [], {}
    for path in sorted(store.glob("*/_archive/**/*.parquet"), key=lambda path: ("recent" in path.parts, "lacking" in path.name, path)):
        table, home = parquet.ParquetFile(path).read(), re.search(r"_h(\d+)", path.name)[1]
        column = {name: table[name].to_numpy() for name in table.column_names if name != "tag"}
        rows, arrival = numpy.zeros(len(table), ROW), column["second"] + column["delay_s"]
        rows["place"], rows["may_repeat"] = place(column["second"], column["lon_e7"], column["lat_e7"]), column.get("may_repeat", 0)
        rows["speed"], rows["heading"], rows["kind"], rows["age"] = (column[name] for name in ("speed_cmps", "heading_deg", "class", "delay_s"))
        if "tag" in table.column_names:
            rows["tag"] = compute.index_in(table["tag"], array(TAGS)).fill_null(-1).to_numpy()
        parts.append(rows[numpy.isin(arrival, [second for second in numpy.unique(arrival) if owners.setdefault((home, second), path) == path])])
    return numpy.concatenate(parts or [numpy.zeros(0, ROW)])


class Ledger:
    """In the end, a reading may count from the age `soonest`, and must from the age `latest`. They differ only where disks were lost."""

    def __init__(self, record: Record, tally: Tally, rows: numpy.ndarray) -> None:
        self.record, self.tally, self.readings = record, tally, record.readings
        self.second = self.readings["time"] // 1000
        self.least, self.most = numpy.full(len(self.second), NEVER, numpy.int16), numpy.full(len(self.second), -1, numpy.int16)
        self.saved, self.late, self.unknown = numpy.zeros((3, len(self.second)), bool)
        self.first_sent = numpy.full(len(self.second), 1 << 62)
        for batch in record.batches:
            self.add(batch)
            self.check_times(batch)
        self.soonest, self.latest = self.check_archive(rows)

    def add(self, batch: Batch) -> None:
        aged, ages = batch.numbers[batch.statuses >= 0], batch.statuses[batch.statuses >= 0]
        self.tally.figures["saved again"] += int(self.saved[aged].sum())
        self.tally.figures["shed, each time"] += int((batch.statuses == SHED).sum())
        self.least[aged], self.most[aged] = numpy.minimum(self.least[aged], ages), numpy.maximum(self.most[aged], ages)
        self.saved[aged] = True
        self.first_sent[batch.numbers] = numpy.minimum(self.first_sent[batch.numbers], batch.sent)
        for said, status in (self.saved, SAVED_AT_SOME_AGE), (self.late, LATE), (self.unknown, UNKNOWN):
            said[batch.numbers[batch.statuses == status]] = True

    def test(self, promise: str, kept: numpy.ndarray, what: str, numbers: numpy.ndarray | None = None, more: Callable[[int], object] = lambda _: "") -> None:
        """Tests many readings, by default all. The first few that fail are told with all their acknowledgements."""
        self.tally.tried[promise] += len(kept)
        failed = numpy.flatnonzero(~kept)
        self.tally.failed[promise] += len(failed)
        for index in failed[::len(failed) // 3 + 1] if len(self.tally.broken.get(promise, ())) < 12 else ():
            number = index if numbers is None else numbers[index]
            told = [(b.station, b.sent, b.acked, int(b.statuses[b.numbers == number][0])) for b in self.record.batches
                    if len(b.numbers) and b.numbers[0] <= number <= b.numbers[-1] and number in b.numbers]
            self.tally.broken[promise].append((told[0][1] if told else 0, (what, self.readings[number], more(index), told)))

    def check_times(self, batch: Batch) -> None:
        tally, numbers, statuses, second = self.tally, batch.numbers, batch.statuses, self.second[batch.numbers]
        waited, sealed = self.record.first_ms + 1000 * statuses.astype(numpy.int64), 1000 * second + 1000
        self.test("G2", (statuses != INVALID) & (statuses != MALFORMED) & (waited <= tally.last_grace(second, "partly_from_ms")), "no status that it can have", numbers)
        if tally.calm(batch.sent - 12_000, batch.acked, "clocks"):
            last = tally.last_grace(second)
            self.test("G2", (statuses != EARLY) & ((statuses != LATE) | (batch.acked >= sealed + last - 60)), "early, or late too soon", numbers)
            too_old = batch.acked >= self.readings["time"][numbers] + last + HORIZON_MS
            self.test("R3", (statuses != EXPIRED) | too_old | self.lost(second * 1000), "expired too soon", numbers)
            self.test("G8", (statuses <= 0) | (sealed + waited <= batch.acked + COUNTED_WITHIN_MS), "hidden for too long", numbers)

    def lost(self, at: numpy.ndarray) -> numpy.ndarray:
        """Whether what arrived at these times may have been on lost disks alone."""
        lost = numpy.full(len(at), self.record.lossy)
        for died, _ in self.record.given_up:
            lost |= (died - 4000 <= at) & (at <= died + 5000)
        return lost

    def check_marks(self, rows: numpy.ndarray, numbers: numpy.ndarray) -> None:
        """Only a reading from before a give-up that arrived after it may be marked."""
        taken, fits = 1000 * self.second[numbers], numpy.zeros(len(rows), bool)
        for _, given_up in self.record.given_up:
            fits |= (taken < given_up) & (taken + 1000 * rows["age"].astype(int) > given_up - 3000)
        self.test("V4", fits, "marked for no reason", numbers, rows.__getitem__)

    def check_archive(self, rows: numpy.ndarray) -> tuple[numpy.ndarray, numpy.ndarray]:
        readings, saved, least, figures = self.readings, self.saved, self.least, self.tally.figures
        places = place(self.second, readings["x"], readings["y"])
        order, rows = places.argsort(), rows[rows["place"].argsort()]
        numbers = order[numpy.minimum(numpy.searchsorted(places[order], rows["place"]), len(order) - 1)]
        self.test("V1", places[numbers] == rows["place"], "archived and never sent, beside", numbers, rows.__getitem__)
        repeats, plain = numpy.bincount(numbers[rows["may_repeat"]], minlength=len(places)), ~rows["may_repeat"]
        self.check_marks(rows[~plain], numbers[~plain])
        rows, numbers = rows[plain], numbers[plain]
        copies, archived_age = numpy.bincount(numbers, minlength=len(places)), numpy.full(len(places), NEVER, numpy.int16)
        archived_age[numbers] = rows["age"]
        doubtful, lost = self.unknown & ~saved & ~self.late, saved & self.lost(1000 * (self.second + numpy.where(least == NEVER, 0, least)))
        figures.update({"saved": int(saved.sum()), "saved late": int((self.most > 0).sum()), "in doubt": int(doubtful.sum()), "may repeat": int(repeats.sum()),
                        "refused": int((~saved & ~doubtful).sum()), "saved and lost": int((saved & (copies + repeats == 0)).sum())})

        def told(number: int) -> str:
            return f"archived {copies[number]} times, at the age {archived_age[number]}, and {repeats[number]} times as may_repeat"

        self.test("G1", ~(saved & self.late) | lost, "saved and late", more=told)
        self.test("G1", (self.most <= least) | lost, "two ages", more=told)
        self.test("V1", (copies <= (saved | doubtful)) & (~saved | lost | (copies + repeats > 0)), "wrongly archived", more=told)
        self.test("V4", (repeats <= (saved | doubtful) * len(self.record.given_up)), "wrongly marked", more=told)
        alike = numpy.all([rows[name] == readings[name][numbers] for name in ("speed", "heading", "kind", "tag")], axis=0)
        self.test("V2", alike & ((least[numbers] == NEVER) | (least[numbers] == rows["age"]) | (repeats[numbers] > 0)), "archived as", numbers, rows.__getitem__)
        latest = numpy.minimum(least, archived_age)
        unsure = self.unknown & ~self.late & (copies == 0) & ((repeats > 0) | self.record.lossy) | saved & (latest == NEVER)
        return numpy.where(unsure, 0, latest), latest
