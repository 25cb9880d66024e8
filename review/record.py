#!/usr/bin/env python3
"""Uses a running cluster as its clients would, and writes down all that is sent and received, one JSON object a line."""

import argparse
import itertools
import json
import threading
import time
import traceback
from random import Random
from urllib.parse import urlencode

import geometry
from historian import CHANGING, Historian
from senders import Senders
from town import Town
from wire import BROKEN, Cluster, Reply, events, now_ms

FILED = "filed-"  # begins the ids that clerk.py keeps. Their answers are not judged.


class Record:
    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def write(self, kind, **facts):
        line = json.dumps({"kind": kind, "at": now_ms(), **facts}, separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)

    def guard(self, work):
        """A thread that dies must fail the check, or its silence would pass for good behaviour."""
        def guarded(*arguments):
            try:
                work(*arguments)
            except Exception:
                self.write("crash", trace=traceback.format_exc())
        return guarded


class Recorder:
    def __init__(self, cluster, record, seed, rate):
        self.cluster, self.record, self.seed = cluster, record, seed
        self.town = Town(seed)
        self.senders = Senders(cluster, self.town, record, seed, rate)
        self.stopping, self.finished = threading.Event(), threading.Event()
        self.began = now_ms()
        self.standing = [f"standing-{n}" for n in range(len(self.town.areas))]
        self.workers, self.listeners = [], []
        self.historian = Historian(cluster, self.town, record, seed)

    def spawn(self, threads, work, *arguments):
        threads.append(threading.Thread(target=self.record.guard(work), args=arguments, daemon=True))
        threads[-1].start()

    def start(self, changes=True):
        random = Random(f"standing {self.seed}")
        stations = self.cluster.insist(Random(), "GET", "/v1/city")[0].body["stations"]
        self.record.write("begin", seed=self.seed, box=self.town.box, stations=[(station["lon"] * 1e7, station["lat"] * 1e7) for station in stations])
        for number, gateway in enumerate(self.cluster.gateways):
            self.spawn(self.listeners, self.subscribe, f"steady-{number}", [], "id", [gateway])
        self.put(random, "census", self.census(window=1))
        for name, area in zip(self.standing, self.town.areas):
            self.put(random, name, self.town.query(random, area))
        for number, area in enumerate(random.sample(self.town.areas[4:], 2) + self.town.areas[:1]):
            for window, refresh in ((5, 1), (67, 1), (150, 7), (600, 11)):
                self.put(random, f"sharing-{number}-{window}", self.town.query(random, area) | {"window_s": window, "refresh_s": refresh})
        streets = Random(f"streets {self.seed}")
        for number in range(40):
            self.put(streets, f"street-{number}", self.town.street(streets))
        for way in ("id", "after_ms"):
            self.spawn(self.listeners, self.subscribe, f"roaming-census-{way}", ["census"], way)
            self.spawn(self.listeners, self.subscribe, f"roaming-one-{way}", random.sample(self.standing, 1), way)
        self.spawn(self.listeners, self.subscribe, "roaming-several", random.sample(self.standing, 6), "id")
        self.spawn(self.listeners, self.subscribe, "roaming-all", [], "id")
        self.spawn(self.listeners, self.subscribe, "stalling", [], "id")
        self.spawn(self.workers, self.senders.run, self.stopping)
        self.spawn(self.workers, self.historian.run, self.stopping)
        if changes:
            self.spawn(self.workers, self.churn)
            self.spawn(self.workers, self.churn_in_bulk)
            self.spawn(self.workers, self.historian.change, self.stopping)

    def finish(self, in_doubt=None):
        """Settles every reading, and then asks for all of them again, from the stations' disks if need be.

        If a span of time is in doubt for good, it asks for all before that and all after, and then for the whole, to see what is missing.
        """
        self.stopping.set()
        self.record.write("stop")
        for worker in self.workers:
            worker.join()
        random = Random(f"finish {self.seed}")
        if in_doubt:
            if self.began < in_doubt[0]:
                self.ask_for_all(random, self.began, in_doubt[0])
            self.ask_for_all(random, in_doubt[1], now_ms() - 2000)
            self.ask_for_all(random, self.began, now_ms() - 2000, is_due=False)
        else:
            self.put(random, "everything", self.census(window=3600) | {"patience_s": 20})
        for number, gateway in enumerate(self.cluster.gateways):
            self.spawn(self.listeners, self.subscribe, f"latecomer-{number}", [], "id", [gateway])
            self.list_queries(gateway)
        for _ in range(6):
            self.ask(random)
        time.sleep(6)
        self.record.write("end")
        self.finished.set()
        for listener in self.listeners:
            listener.join()
        self.historian.finish()

    def census(self, window):
        return {"area": geometry.to_geojson(self.town.areas[0]), "quantiles": [0, 0.25, 0.5, 0.75, 1],
                "window_s": window, "refresh_s": 1, "epsilon": 0}

    def insist(self, random, method, name, body=None):
        first_sent = now_ms()
        reply, attempt = self.cluster.insist(random, method, "/v1/queries/" + name, body)
        self.record.write(method.lower(), query=name, body=body, sent=first_sent, attempts=attempt, status=reply.status, reply=reply.body)
        return first_sent, reply

    def put(self, random, name, body):
        sent, reply = self.insist(random, "PUT", name, body)
        if reply.status in (200, 201) and not name.startswith("passing") and body.get("history", True):
            self.historian.follow(name, body, sent, reply)

    def list_queries(self, gateway):
        sent, reply = now_ms(), self.cluster.call("GET", gateway + "/v1/queries")
        if reply.status == 200 and not reply.body.get("stale"):
            self.record.write("list", sent=sent, queries={query["id"]: query["first_end_ms"] for query in reply.body["queries"]})

    def ask(self, random):
        body = self.town.query(random) | {"end_ms": random.randint(self.began, now_ms()) // 1000 * 1000, "patience_s": 5}
        del body["refresh_s"]
        reply = self.cluster.call("POST", random.choice(self.cluster.gateways) + "/v1/ask", body, timeout=10)
        if reply.status == 200:
            self.record.write("ask", body=body, answer=reply.body)

    def ask_for_all(self, random, start, end, is_due: bool = True):
        body = self.census(window=end // 1000 - start // 1000) | {"end_ms": end // 1000 * 1000, "patience_s": 20}
        del body["refresh_s"]
        reply = self.cluster.call("POST", random.choice(self.cluster.gateways) + "/v1/ask", body, timeout=30)
        if is_due:
            self.record.write("total", status=reply.body["status"] if reply.status == 200 else reply.status)
        if reply.status == 200:
            self.record.write("ask", body=body, answer=reply.body)

    def churn(self):
        random, living = Random(f"churn {self.seed}"), []
        for number in itertools.count():
            if self.stopping.wait(0.7):
                return
            living.append(f"passing-{number}")
            self.put(random, living[-1], self.town.query(random))
            if len(living) > 20:
                self.insist(random, "DELETE", living.pop(random.randrange(15)))
            self.list_queries(random.choice(self.cluster.gateways))
            if number % 4 == 0:
                self.spawn(self.listeners, self.ask, Random(random.random()))

    def churn_in_bulk(self) -> None:
        """Each change is written down as if it had been made alone. The reply has no first window, so that is asked for afterwards."""
        random, living = Random(f"bulk {self.seed}"), []
        for number in itertools.count():
            if self.stopping.wait(random.choice((0, 0, 6))):
                return
            gone = [living.pop(random.randrange(30)) for _ in range(4) if len(living) > 50]
            new, sent = {f"bulk-{number}-{index}": self.town.street(random) for index in range(4)}, now_ms()
            reply, at = self.cluster.edit(random, gone, new), now_ms()
            assert reply.status == 200, reply
            refused = {refusal["id"]: Reply(refusal["status"], refusal) for refusal in reply.body["refused"]}
            for name in gone:
                self.record.write("delete", query=name, sent=sent, at=at)
            for name, body in new.items():
                made = refused.get(name) or self.cluster.insist(random, "GET", "/v1/queries/" + name)[0]
                self.record.write("put", query=name, body=body, sent=sent, at=at, status=made.status, reply=made.body)
            living += [name for name in new if name not in refused]

    def subscribe(self, name, queries, resume_by, gateways=None):
        """Listens until the end. A roaming subscriber also hangs up by itself, and a stalling one stops reading."""
        random = Random(f"{name} {self.seed}")
        place = {"after_ms": self.began - 1000, "id": None}  # a query's first window may have ended just before it was made
        self.record.write("subscribe", subscriber=name, queries=queries, after_ms=place["after_ms"])
        while not self.finished.is_set():
            gateway = random.choice(gateways or self.cluster.gateways)
            url = f"{gateway}/v1/answers?" + urlencode({"query": queries, "after_ms": place["after_ms"]}, doseq=True)
            try:
                with self.cluster.open("GET", url, headers={"Last-Event-ID": place["id"]} if place["id"] else {}, timeout=7) as response:
                    self.record.write("connect", subscriber=name, gateway=gateway, status=response.status, place=place)
                    if response.status == 200:
                        self.listen(name, response, random, place, resume_by)
            except BROKEN:
                pass
            time.sleep(0.1)

    def listen(self, name, response, random, place, resume_by):
        leave_at = now_ms() + (random.randint(0, 6000) if name.startswith("roaming") else 10**9)
        for event_id, answer in events(response):
            if answer and answer["query"] != CHANGING and not answer["query"].startswith(FILED):
                self.record.write("answer", subscriber=name, id=event_id, answer=answer)
            if answer:
                place[resume_by] = event_id if resume_by == "id" else answer["end_ms"]
            if self.finished.is_set() or now_ms() > leave_at:
                return
            if name == "stalling" and random.random() < 0.002:
                self.stopping.wait(25)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--api", required=True, help="the gateways' URLs, with commas between")
    parser.add_argument("--token", default="")
    parser.add_argument("--seed", type=int, required=True, help="the seed that the city file was made with")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--rate", type=int, default=1000, help="ordinary readings a second; surges and resends come on top")
    parser.add_argument("--in-doubt", type=int, nargs=2, metavar=("FROM", "TO"), help="the seconds of the run that may stay in doubt")
    parser.add_argument("--out", required=True)
    options = parser.parse_args()
    cluster = Cluster(options.api.split(","), [], options.token)
    cluster.stations = [station["url"] for station in cluster.call("GET", cluster.gateways[0] + "/v1/city").body["stations"]]
    recorder = Recorder(cluster, Record(options.out), options.seed, options.rate)
    recorder.start()
    time.sleep(options.seconds)
    recorder.finish(options.in_doubt and [recorder.began + 1000 * second for second in options.in_doubt])


if __name__ == "__main__":
    main()
