"""Senders of punctual, late and repeated readings, with tags, on and off the roads. They write down each acknowledgement."""

import heapq
import itertools
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from http.client import parse_headers
from random import Random
from urllib.parse import urlsplit

import numpy
from cutoffs.record import EAST, HORIZON_MS, LATE, MALFORMED, NORTH, READING, SHED, SOUTH, STATUSES, TAGS, UNKNOWN, WEST, Batch, Record, spawn
from cutoffs.roads import Street
from wire import BROKEN, CLASSES, Cluster, now_ms

ON_THE_WIRE = numpy.dtype(READING.descr[:-1])
TAG_NUMBERS = numpy.array([reduce(lambda n, letter: 40 * n + 1 + "0123456789abcdefghijklmnopqrstuvwxyz-_.:".index(letter), tag, 0) for tag in TAGS], "<u8")
HEADINGS = numpy.array([-1, 0, 359, 44, 45, 46, 314, 315, 180, 90, 271, 170, 265, 10])
AGE_CODES, REPEAT_FLAG, LARGEST_BATCH, MOST_READINGS, TIMEOUT_S = 256, 1 << 15, 8192, 100_000_000, 8


def as_json(api: Cluster, station: str, readings: numpy.ndarray, first_ms: int | None) -> numpy.ndarray:
    """Without the first grace, every saved reading gets the age 0."""
    body = [{"vehicle": str(vehicle), "time_ms": at, "lon": x / 1e7, "lat": y / 1e7, "speed_mps": speed / 100, "heading_deg": heading if heading >= 0 else None,
             "class": CLASSES[kind], "tag": TAGS[tag].upper() or None} for vehicle, at, x, y, speed, heading, kind, tag in readings.tolist()]
    reply = api.call("POST", station + "/v1/readings", {"readings": body}, timeout=TIMEOUT_S)
    if reply.status != 200 or reply.body["saved"] + len(reply.body["others"]) != len(readings):
        return numpy.full(len(readings), UNKNOWN if reply.status in (0, 503) else MALFORMED, numpy.int16)
    statuses = numpy.zeros(len(readings), numpy.int16)
    for other in reply.body["others"]:
        statuses[other["index"]] = STATUSES[other["status"]]
    for delayed in reply.body.get("delayed", ()) if first_ms else ():
        waited = delayed["counted_from_ms"] - body[delayed["index"]]["time_ms"] // 1000 * 1000 - 1000
        age, rest = divmod(waited - first_ms, 1000)
        statuses[delayed["index"]] = age if not rest and age >= 0 and waited <= delayed["grace_ms"] else MALFORMED
    return statuses


def as_stream(api: Cluster, station: str, readings: numpy.ndarray) -> numpy.ndarray:
    host, tagged = urlsplit(station).netloc, bool(readings["tag"].any())
    batch = struct.pack("<IHH", 7, len(readings), tagged) + readings[list(ON_THE_WIRE.names)].astype(ON_THE_WIRE).tobytes()
    try:
        with api.connect(host, TIMEOUT_S) as link, link.makefile("rb") as incoming:
            link.sendall(f"GET /v1/readings/stream HTTP/1.1\r\nHost: {host}\r\nConnection: Upgrade\r\nUpgrade: gridline-readings/4\r\n\r\n".encode())
            if b" 101 " not in incoming.readline():
                raise ConnectionRefusedError
            parse_headers(incoming)
            link.sendall(batch + TAG_NUMBERS[readings["tag"]].tobytes() * tagged)
            _, count = struct.unpack("<II", incoming.read(8))
            rows = numpy.array(struct.unpack(f"<{count}H", incoming.read(2 * count)), numpy.int32)
    except (*BROKEN, struct.error):
        return numpy.full(len(readings), UNKNOWN, numpy.int16)
    is_code = rows < REPEAT_FLAG
    codes = rows[is_code][is_code.cumsum() - 1].repeat(numpy.where(is_code, 1, rows - REPEAT_FLAG))
    return numpy.pad(numpy.where(codes >= AGE_CODES, codes - AGE_CODES, -codes), (0, len(readings) - len(codes))).astype(numpy.int16)


class Senders:
    """No two readings of a second share a place, so each can be found in the archive's files. Vehicles report again and again."""

    def __init__(self, api: Cluster, record: Record, seed: int, rate: int, graces: list[int], hot_spot: tuple[int, int], streets: list[Street], tags: bool) -> None:
        self.api, self.record, self.rate, self.graces, self.hot_spot, self.tags = api, record, rate, graces, hot_spot, tags
        self.random, self.draw = Random(seed), numpy.random.default_rng(seed)
        self.pieces = numpy.array([piece for street in streets for piece in street.pieces()])
        self.readings, self.count = numpy.zeros(MOST_READINGS, READING), 0
        self.first_second, self.in_second = now_ms() // 1000 - 30_000, numpy.zeros(60_000, numpy.int64)
        self.surge, self.waiting, self.turns, self.lock, self.pool = 0, [], itertools.count(), threading.Lock(), ThreadPoolExecutor(300)
        self.hasty = False  # whether each settled reading is soon followed by a copy that differs
        spawn(self.run)

    def places(self, count: int, hot: bool) -> numpy.ndarray:
        if hot:
            return self.hot_spot + self.draw.integers(0, (20_000, 1000), (count, 2))
        pieces = self.pieces[(self.draw.random(count) ** 2 * len(self.pieces)).astype(int)]
        on_a_road = pieces[:, :2] + (pieces[:, 2:] - pieces[:, :2]) * self.draw.random((count, 1)) + self.draw.normal(0, 600, (count, 2))
        anywhere = self.draw.integers((WEST + 1024, SOUTH + 1024), (EAST - 1024, NORTH - 1024), (count, 2))
        return numpy.where(self.draw.random((count, 1)) < 0.5, on_a_road.astype(int), anywhere)

    def make(self, times: numpy.ndarray, hot: bool = False) -> numpy.ndarray:
        """Makes a reading for each time, and returns their numbers. The lowest ten bits of x and of y number the readings of a second."""
        count, times, draw = len(times), numpy.sort(times), self.draw
        seconds = times // 1000 - self.first_second
        with self.lock:
            serial = (self.in_second[seconds] + numpy.arange(count) - numpy.searchsorted(seconds, seconds)) * 648_391 % (1 << 20)
            numpy.add.at(self.in_second, seconds, 1)
            first, self.count = self.count, self.count + count
        (x, y), new = self.places(count, hot).T, self.readings[first:first + count]
        new["time"], new["x"], new["y"] = times, x & ~1023 | serial & 1023, y & ~1023 | serial >> 10
        new["vehicle"], new["speed"] = draw.integers(1, 50_000, count), numpy.maximum(draw.integers(-200, 4000, count), 0)
        new["heading"], new["kind"] = draw.choice(HEADINGS, count), draw.integers(0, len(CLASSES), count)
        new["tag"] = draw.integers(0, len(TAGS), count) if self.tags and self.random.random() < 0.8 else 0
        return numpy.arange(first, first + count, dtype=numpy.int32)

    def fresh(self, count: int, hot: bool) -> numpy.ndarray:
        edge = self.random.choice(self.graces)
        least, most = self.random.choice([(0, 40), (0, 40), (-4000, 0), (0, edge), (edge, edge + 1100), (edge // 2, edge // 2 + 900), (0, self.graces[-1] + 3000)])
        return self.make(now_ms() - self.draw.integers(least, most + 1, count), hot)

    def plan(self, after_ms: int, numbers: numpy.ndarray, altered: bool = False) -> None:
        with self.lock:
            for first in range(0, len(numbers), LARGEST_BATCH):
                heapq.heappush(self.waiting, (now_ms() + after_ms, next(self.turns), numbers[first:first + LARGEST_BATCH], altered))

    def send_again(self, since: int, until: int) -> None:
        """Repeats all that was saved in a period, as a source does that goes back to its last checkpoint."""
        for batch in list(self.record.batches):
            if since <= batch.acked <= until:
                self.plan(self.random.randrange(8000), batch.numbers[batch.statuses >= 0])

    def run(self) -> None:
        while True:
            time.sleep(0.1)
            for numbers in self.fresh(self.rate // 20, False), self.fresh(self.rate // 20, False), self.fresh(self.surge // 10, True):
                self.plan(0, numbers)
                if self.random.random() < 0.3:
                    self.plan(self.random.choice([0, 200, 1000, 3000]), numbers[::2])
            with self.lock:
                while self.waiting and self.waiting[0][0] <= now_ms():
                    self.pool.submit(self.send, *heapq.heappop(self.waiting)[2:]).add_done_callback(lambda done: done.result())

    def deliver(self, station: str, readings: numpy.ndarray) -> numpy.ndarray:
        in_json = self.random.random() < min(0.15, 50 / len(readings))
        return as_json(self.api, station, readings, self.record.first_ms) if in_json else as_stream(self.api, station, readings)

    def send(self, numbers: numpy.ndarray, altered: bool) -> None:
        """An altered copy has another speed, heading, class and tag, which must be ignored."""
        random, sent, readings = self.random, now_ms(), self.readings[numbers]
        if altered:
            for name, values in ("speed", 4000), ("heading", 360), ("kind", len(CLASSES)), ("tag", len(TAGS) if self.tags else 1):
                readings[name] = (readings[name] + 1) % values
        station = random.choice(self.api.stations)
        statuses = self.deliver(station, readings)
        self.record.batches.append(Batch(station, sent, now_ms(), numbers, statuses))
        reach = self.graces[-1] + HORIZON_MS
        unsettled = ((statuses == UNKNOWN) | (statuses == SHED)) & (readings["time"] > sent - reach)
        self.plan(random.randint(100, 1000 + min(8000, max(0, sent - int(readings["time"][0])))), numbers[unsettled], altered)
        if self.hasty and not altered or random.random() < 0.4:
            settled = numbers[statuses >= LATE]
            self.plan(random.randrange(1500 if self.hasty else random.choice([*self.graces, reach])), settled[:max(100, self.rate // 100)], altered=True)
