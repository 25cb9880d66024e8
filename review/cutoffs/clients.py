"""Senders with late readings and repeats, subscribers, and people who ask. All write down what they sent and got."""

import heapq
import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from random import Random

from cutoffs import columns
from town import seldom
from wire import BROKEN, Altered, Cluster, events, now_ms

WEST, SOUTH, EAST, NORTH = CITY = 50_000_000, 520_000_000, 50_600_000, 520_400_000
BIN_MS, HORIZON_MS = 5000, 30_000


@dataclass
class Record:
    first_ms: int  # the first grace
    began: int = 0
    ended: int = 0
    lossy: bool = False  # several disks of a group were lost, so windows may stay incomplete
    queries: dict = field(default_factory=dict)  # the standing ones, by name
    batches: list = field(default_factory=list)  # station, when sent, when acknowledged, readings, verdicts
    answers: list = field(default_factory=list)  # source, when received, query, answer
    faults: list = field(default_factory=list)  # name, from, until all were healthy
    graces: list = field(default_factory=list)  # the first grace, and that plus each late_s, as /v1/graces last stated them
    demands: list = field(default_factory=list)  # promise, whether it was kept, when, what


def body_of(query: dict, *left_out: str) -> dict:
    west, south, east, north = (value / 1e7 for value in query["box"])
    area = {"type": "Polygon", "coordinates": [[[west, south], [east, south], [east, north], [west, north], [west, south]]]}
    return {"area": area} | {name: value for name, value in query.items() if name not in ("box", "first_end_ms", "made", "deleted", *left_out)}


def spawn(work: Callable, *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Senders:
    """No two readings of a second share a place, so each can be found in the archive's files."""

    def __init__(self, api: Cluster, record: Record, seed: int, rate: int, graces: list[int], hot_spot: tuple[int, int]) -> None:
        self.api, self.record, self.random, self.rate, self.graces, self.hot_spot = api, record, Random(seed), rate, graces, hot_spot
        self.surge, self.waiting, self.numbers, self.lock, self.pool = 0, [], itertools.count(1), threading.Lock(), ThreadPoolExecutor(200)
        self.hasty = False  # whether each settled reading is soon followed by a copy that differs
        spawn(self.run)

    def fresh(self, count: int, hot: bool) -> list[tuple]:
        random, now = self.random, now_ms()
        edge = random.choice(self.graces)
        least, most = random.choice([(0, 40), (0, 40), (-4000, 0), (0, edge), (edge, edge + 1100), (edge // 2, edge // 2 + 900), (0, self.graces[-1] + 3000)])
        readings = []
        for number in itertools.islice(self.numbers, count):
            x, y = (self.hot_spot[0] + random.randrange(20_000), self.hot_spot[1]) if hot else (random.randrange(WEST, EAST), random.randrange(SOUTH, NORTH))
            readings.append((number, now - random.randint(least, most), x - x % 1000 + number % 1000, y - y % 1000 + number // 1000 % 1000, random.randrange(4000)))
        return readings

    def plan(self, after_ms: int, readings: list[tuple]) -> None:
        if readings:
            with self.lock:
                heapq.heappush(self.waiting, (now_ms() + after_ms, readings))

    def run(self) -> None:
        while True:
            time.sleep(0.1)
            for readings in self.fresh(self.rate // 20, False), self.fresh(self.rate // 20, False), self.fresh(self.surge // 10, True):
                self.plan(0, readings)
                if self.random.random() < 0.3:
                    self.plan(self.random.choice([0, 200, 1000, 3000]), readings[::2])
            with self.lock:
                while self.waiting and self.waiting[0][0] <= now_ms():
                    self.pool.submit(self.send, heapq.heappop(self.waiting)[1]).add_done_callback(lambda done: done.result())

    def send(self, readings: list[tuple]) -> None:
        random, sent = self.random, now_ms()
        station, way = random.choice(self.api.stations), self.api.post_readings if random.random() < 0.15 else self.api.stream_readings
        verdicts = way(station, readings, 8, ages=True)
        self.record.batches.append((station, sent, now_ms(), readings, verdicts))
        reach = self.graces[-1] + HORIZON_MS
        unsettled = [r for r, verdict in zip(readings, verdicts) if verdict in ("unknown", "shed") and r[1] > sent - reach]
        self.plan(random.randint(100, 1000 + min(8000, max(0, sent - readings[0][1]))), unsettled)
        if self.hasty and not isinstance(readings[0], Altered) or random.random() < 0.4:
            settled = [Altered(r) for r, verdict in zip(readings, verdicts) if verdict in ("saved", "late") or isinstance(verdict, int)]
            self.plan(random.randrange(1500 if self.hasty else random.choice([*self.graces, reach])), settled[:100])


class Readers:
    def __init__(self, api: Cluster, record: Record, seed: int, hot_spot: tuple[int, int], retention_s: int) -> None:
        self.api, self.record, self.random, self.hot_spot, self.retention_s = api, record, Random(seed), hot_spot, retention_s
        self.queries: dict[str, dict] = {}
        self.heard: list[tuple[str, int, dict]] = []
        self.numbers, self.hurried = itertools.count(), False  # whether one change in bulk follows another at once
        for gateway in api.gateways:
            spawn(self.subscribe, gateway, [gateway], {}, events)
            spawn(self.keep_asking, gateway)
        spawn(self.subscribe, "columns", api.gateways, {"format": "arrow"}, columns.rows)

    def invent(self) -> dict:
        random = self.random
        x, y = random.choice([self.hot_spot, (random.randrange(WEST, EAST), random.randrange(SOUTH, NORTH))])
        size = random.choice([9000, 60_000, 200_000])
        more = random.choice([{}, {}, {"classes": ["bus", "car"]}, {"weight": "distance"}, {"heading_deg": random.choice([[315, 45], [46, 180], [359, 0]])}])
        return {"box": random.choice([CITY, (x - size, y - size, x + size, y + size)]), "quantiles": [0, 0.5, 0.85, 1], "epsilon": random.choice([0, 0.01, 0.05]),
                "window_s": random.choice([1, 3, 10, 40]), "refresh_s": random.choice([1, 1, 2, 5]), **more}

    def register(self, grace: int, **fixed: object) -> None:
        name, query = f"q{next(self.numbers)}", self.invent() | {"grace_ms": grace} | fixed
        reply, _ = self.api.insist(self.random, "PUT", "/v1/queries/" + name, body_of(query))
        self.record.demands.append(("Q1", reply.status in (200, 201), now_ms(), str(reply.body)))
        if reply.status in (200, 201):
            self.queries[name] = query | {"first_end_ms": reply.body["first_end_ms"], "made": now_ms()}

    def invent_street(self, random: Random, graces: list[int]) -> dict:
        x, y = random.choice([self.hot_spot, (random.randrange(WEST, EAST), random.randrange(SOUTH, NORTH))])
        length, width = random.choice([(9000, 9000), (20_000, 3000), (100_000, 6000)])
        street = self.invent() | seldom(random) | {"box": (x - length, y - width, x + length, y + width), "grace_ms": random.choice(graces)}
        return street | {"window_s": min(street["window_s"], self.retention_s)}

    def change_streets(self, random: Random, gone: list[str], count: int) -> list[str]:
        """Deletes some streets and registers others, in one request. Returns the new ones."""
        graces = sorted({query["grace_ms"] for query in list(self.queries.values())})
        new = {f"street{next(self.numbers)}": self.invent_street(random, graces) for _ in range(count)}
        for name in gone:
            self.queries[name]["deleted"] = now_ms()
        reply = self.api.edit(random, gone, {name: body_of(query) for name, query in new.items()})
        self.record.demands.append(("Q1", reply.status == 200 and not reply.body["refused"], now_ms(), str(reply.body)))
        for name in *gone, *new:
            reply, _ = self.api.insist(random, "GET", "/v1/queries/" + name)
            kept = reply.status == (200 if name in new else 404) or name in gone and reply.status == 200 and reply.body.get("stale")
            self.record.demands.append(("Q2", kept, now_ms(), f"{name} {reply.body}"))
            if name in new and kept:
                self.queries[name] = new[name] | {"first_end_ms": reply.body["first_end_ms"], "made": now_ms()}
        return [name for name in new if name in self.queries]

    def keep_changing(self, random: Random) -> None:
        self.change_streets(random, [], 80)
        passing = self.change_streets(random, [], 60)
        while not self.record.ended:
            random.shuffle(passing)
            passing[:4] = self.change_streets(random, passing[:4], 4)
            time.sleep(0.02 if self.hurried else 3)

    def with_history(self) -> list[str]:
        return [name for name, query in list(self.queries.items()) if query.get("history", True) and "deleted" not in query]

    def subscribe(self, name: str, gateways: list[str], options: dict, read: Callable) -> None:
        last = {}
        for gateway in itertools.cycle(gateways):
            try:
                body = {"keep_alive_ms": 500, "after_ms": self.record.began - 60_000, "after_ms_of": last, **options}
                with self.api.open("POST", gateway + "/v1/answers", body) as stream:
                    for _, answer in read(stream):
                        if answer:
                            last[answer["query"]] = answer["end_ms"]
                            self.heard.append((name, now_ms(), answer))
            except BROKEN:
                pass
            time.sleep(0.2)

    def fetch(self, source: str, gateway: str, query: dict, path: str, body: dict | None = None) -> list[dict]:
        reply = self.api.call("POST" if body else "GET", gateway + path, body, timeout=20)
        job = reply.headers.get("location")
        while reply.status == 202:
            reply = self.api.call("GET", gateway + job)
        if reply.status != 200:
            return [{"status": f"{reply.status} {reply.body}"}]
        answers = reply.body.get("answers", [reply.body])
        self.record.answers += [(source, now_ms(), query, answer) for answer in answers]
        return answers

    def ask(self, gateway: str, query: dict, end: int) -> list[dict]:
        return self.fetch("ask", gateway, query, "/v1/ask", body_of(query, "refresh_s") | {"end_ms": end, "patience_s": 3})

    def ask_archive(self, gateway: str, query: dict, start: int, end: int, step: int) -> list[dict]:
        return self.fetch("archive", gateway, query, "/v1/ask", body_of(query, "refresh_s", "window_s") | {"from_ms": start, "to_ms": end, "step_s": step // 1000})

    def ask_history(self, gateway: str, name: str, start: int, end: int, step: int) -> list[dict]:
        return self.fetch("history", gateway, self.queries[name], f"/v1/queries/{name}/history?from_ms={start}&to_ms={end}&step_s={step // 1000}")

    def keep_asking(self, gateway: str) -> None:
        random = self.random
        while True:
            time.sleep(0.3)
            at = max(self.record.began, now_ms() - random.randrange(random.choice([3000, 15_000, 40_000, 200_000])))
            end, step = at - at % BIN_MS, BIN_MS * random.choice([1, 1, 3])
            self.ask(gateway, self.invent(), at - at % 1000)
            self.ask_archive(gateway, self.invent(), end - 3 * step, end, step)
            names = self.with_history()
            for name in random.sample(names, min(3, len(names))):
                self.ask_history(gateway, name, end - 3 * step, end, step)
