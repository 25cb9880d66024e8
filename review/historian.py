"""Asks about the past of standing queries while nodes fail. One query is changed again and again, deleted, and made anew."""

import time
from random import Random
from urllib.parse import urlencode

from town import BIN_S
from wire import now_ms

CHANGING = "changing"
BIN_MS = BIN_S * 1000
FOREVER = 2**62


class Historian:
    def __init__(self, cluster, town, record, seed):
        self.cluster, self.town, self.record, self.seed = cluster, town, record, seed
        self.began = now_ms() // BIN_MS * BIN_MS
        self.queries = []

    def follow(self, name, body, sent, reply):
        """A query's life is three times: when it was first sent, when it was acknowledged, and when its deletion was first sent."""
        self.queries.append({"query": name, "body": body, "generation": reply.body["generation"], "lived": [sent, now_ms(), FOREVER]})
        return self.queries[-1]

    def run(self, stopping):
        random = Random(f"historian {self.seed}")
        while not stopping.wait(0.5):
            bins, steps = random.choice((1, 1, 2, 7)), random.randint(1, 4)
            end = random.randint(self.began, now_ms() + BIN_MS) // BIN_MS * BIN_MS
            self.ask(random, random.choice(self.queries), end - bins * steps * BIN_MS, end, bins * BIN_S)

    def finish(self):
        """Asks for every bin of every query, and for their sum."""
        time.sleep(10)
        random, end = Random(f"all history {self.seed}"), now_ms() // BIN_MS * BIN_MS
        for query in self.queries:
            self.ask(random, query, self.began, end, BIN_S)
            first, last = query["lived"][1] // BIN_MS * BIN_MS + BIN_MS, min(end - 6 * BIN_MS, query["lived"][2] // BIN_MS * BIN_MS - BIN_MS)
            if first < last:
                self.ask(random, query, first, last)

    def ask(self, random, query, start, end, step_s=None):
        asked = {"from_ms": start, "to_ms": end} | ({"step_s": step_s} if step_s else {})
        if query["query"] == CHANGING:
            asked |= {"generation": query["generation"], "quantile": [0.5]}
        elif random.random() < 0.5:
            asked["quantile"] = [0.85, round(random.random(), 3), 0]
        url = f"{random.choice(self.cluster.gateways)}/v1/queries/{query['query']}/history?{urlencode(asked, doseq=True)}"
        sent, reply = now_ms(), self.cluster.call("GET", url, timeout=10)
        self.record.write("history", url=url, asked=asked, sent=sent, status=reply.status, reply=reply.body, body=query["body"], lived=query["lived"])

    def change(self, stopping):
        random, path = Random(f"changes {self.seed}"), "/v1/queries/" + CHANGING
        while not stopping.is_set():
            body, sent = self.town.query(random, random.choice(self.town.areas[:2] + self.town.areas[5:10])), now_ms()
            reply, _ = self.cluster.insist(random, "PUT", path, body)
            if reply.status == 429:
                stopping.wait(1)
                continue
            query = self.follow(CHANGING, body, sent, reply)
            for _ in range(12):
                if stopping.wait(random.uniform(0, 15)):
                    return
                reply, _ = self.cluster.insist(random, "PATCH", path, {"window_s": random.choice((1, 4, 60)), "refresh_s": random.choice((1, 1, 7))})
                assert reply.status in (200, 409, 429), reply
            query["lived"][2] = now_ms()
            self.cluster.insist(random, "DELETE", path)
