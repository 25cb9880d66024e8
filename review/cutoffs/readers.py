"""Subscribers, and people who ask. They write down each answer."""

import itertools
import time
from collections.abc import Callable
from random import Random

from cutoffs import columns
from cutoffs.record import BIN_MS, CITY, EAST, NORTH, SOUTH, TAGS, WEST, Record, spawn
from cutoffs.roads import Map
from town import seldom
from wire import BROKEN, Cluster, events, now_ms

FILTERS = [{}, {}, {"classes": ["bus", "car"]}, {"weight": "distance"}, {"tags": TAGS[1:2]}, {"tags": TAGS[2:], "weight": "distance"}, {"min_speed_mps": 8.33}]


def body_of(query: dict, *left_out: str) -> dict:
    body = {name: value for name, value in query.items() if name not in ("box", "first_end_ms", "made", "deleted", *left_out)}
    if "box" in query:
        west, south, east, north = (value / 1e7 for value in query["box"])
        body["area"] = {"type": "Polygon", "coordinates": [[[west, south], [east, south], [east, north], [west, north], [west, south]]]}
    return body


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
        more = random.choice([*FILTERS, {"heading_deg": random.choice([[315, 45], [46, 180], [359, 0]])}])
        return {"box": random.choice([CITY, (x - size, y - size, x + size, y + size)]), "quantiles": [0, 0.5, 0.85, 1], "epsilon": random.choice([0, 0.01, 0.05]),
                "window_s": random.choice([1, 3, 10, 40]), "refresh_s": random.choice([1, 1, 2, 5]), "thresholds_mps": [13.89], **more}

    def invent_for_roads(self) -> dict:
        refresh, window = self.random.choice([(5, 5), (5, 20), (10, 30), (15, 60), (3, 7)])
        return {"network": "city", "quantiles": [0.5, 0.85], "epsilon": self.random.choice([0, 0.01]), "window_s": window, "refresh_s": refresh,
                **self.random.choice(FILTERS)}

    def put_map(self, roads: Map) -> None:
        reply, _ = self.api.insist(self.random, "PUT", "/v1/networks/city", roads.body())
        self.record.demands.append(("N1", reply.status in (200, 201) and reply.body["segments"] == len(roads.segments()), now_ms(), str(reply.body)))
        roads.since_ms = reply.body["since_ms"] if self.record.maps else 0
        self.record.maps[reply.body["version"]] = roads

    def register(self, grace: int, query: dict | None = None, name: str = "", **fixed: object) -> None:
        name, query = name or f"q{next(self.numbers)}", (query or self.invent()) | {"grace_ms": grace} | fixed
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
        """It takes a network's window only once it has all its rows."""
        last = {}
        for gateway in itertools.cycle(gateways):
            rows = {}
            try:
                body = {"keep_alive_ms": 500, "after_ms": self.record.began - 60_000, "after_ms_of": last, **options}
                with self.api.open("POST", gateway + "/v1/answers", body) as stream:
                    for _, answer in read(stream):
                        if answer:
                            rows.setdefault(answer["query"], []).append((name, now_ms(), answer))
                        if answer and not answer.get("rows_left"):
                            last[answer["query"]] = answer["end_ms"]
                            self.heard += rows.pop(answer["query"])
            except BROKEN:
                pass
            time.sleep(0.2)

    def roam(self, name: str) -> None:
        """Follows one query, and keeps moving to another gateway, mostly in the middle of a window."""
        random, headers = Random(name), {}
        for gateway in itertools.cycle(self.api.gateways):
            start = "" if headers else f"&after_ms={self.queries[name]['first_end_ms'] - 1}"
            try:
                with self.api.open("GET", f"{gateway}/v1/answers?keep_alive_ms=500&query={name}{start}", headers=headers) as stream:
                    for event, answer in itertools.islice(events(stream), random.randrange(20, 300)):
                        if answer:
                            headers = {"Last-Event-ID": event}
                            self.heard.append(("roaming", now_ms(), answer))
            except BROKEN:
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
            if random.random() < 0.1:
                self.ask_archive(gateway, self.invent_for_roads(), end - step, end, step)
            names = self.with_history()
            for name in random.sample(names, min(3, len(names))):
                self.ask_history(gateway, name, end - 3 * step, end, step)
