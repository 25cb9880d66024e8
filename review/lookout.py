"""Makes alert rules and tokens, and writes down what becomes of them while nodes fail."""

import json
import threading
import time
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from random import Random

from record import FILED, Recorder

# The town's 75th percentile is about 41 m/s, so by chance the first two rules are breached in half of all seconds.
RULES = {"jumpy": {"quantile": 0.75, "above_mps": 41, "hold_s": 0}, "patient": {"quantile": 0.75, "above_mps": 41, "hold_s": 2},
         "never": {"quantile": 0.5, "above_mps": 100, "hold_s": 0}}
# One rule watches all of these, each by its own limit. All but the first are made after the rule.
WATCHED = {"watched-0": {"limit_mps": 82, "classes": ["bus", "car", "truck"]}, "watched-1": {"limit_mps": 78, "heading_deg": [45, 314]}, "watched-2": {"limit_mps": 86}}
SELECTING = {"selector": "kind=watched", "quantile": 0.75, "above_share_of_limit": 0.5, "hold_s": 1}


class Lookout:
    def __init__(self, record):
        class Webhook(BaseHTTPRequestHandler):
            def do_POST(self):
                for notice in json.loads(self.rfile.read(int(self.headers["Content-Length"])) or "[]"):
                    record.write("notice", notice=notice)
                self.send_response_only(204)
                self.end_headers()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Webhook)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.record, self.webhook = record, f"http://127.0.0.1:{server.server_port}/alerts"

    def start(self, recorder):
        self.cluster, self.random = recorder.cluster, Random(f"lookout {recorder.seed}")
        for name, rule in RULES.items():
            body = rule | {"query": "census", "webhook": self.webhook}
            self.change("PUT", "/v1/alerts/" + name, body)
            self.record.write("rule", rule=name, body=body)
        self.watch_by_selector(recorder)
        self.holders = {name: replace(self.cluster, token=self.change("PUT", "/v1/tokens/" + name, {"rights": rights})["secret"])
                        for name, rights in (("reader", ["read"]), ("sender", ["send"]), ("revoked", ["read", "send"]))}
        recorder.spawn(recorder.workers, self.patrol, recorder.stopping)

    def watch_by_selector(self, recorder: Recorder) -> None:
        """It is written down as if each query had the rule to itself."""
        for name, settings in WATCHED.items():
            recorder.put(self.random, name, recorder.census(window=1) | settings | {"labels": {"kind": "watched"}})
            self.change("PUT", "/v1/alerts/selecting", SELECTING | {"webhook": self.webhook})
            self.record.write("rule", rule="selecting", body=SELECTING | {"query": name, "above_mps": settings["limit_mps"] * SELECTING["above_share_of_limit"]})

    def change(self, method, path, body=None):
        reply, _ = self.cluster.insist(self.random, method, path, body)
        assert reply.status in (200, 201, 204), reply
        return reply.body

    def patrol(self, stopping):
        """The token is revoked only once the disks have been copied, so that a rollback could bring it back."""
        stopping.wait(10)
        self.change("DELETE", "/v1/tokens/revoked")
        time.sleep(15)  # a node that is paused hears of it later
        while not stopping.wait(0.1):
            gateway, station = self.random.choice(self.cluster.gateways), self.random.choice(self.cluster.stations)
            listing = self.cluster.call("GET", gateway + "/v1/alerts")
            if listing.status == 200:
                self.record.write("rules", gateway=gateway, rules=sorted(rule["id"] for rule in listing.body["alerts"] if not rule["id"].startswith(FILED)))
            read, send = ("GET", gateway + "/v1/city"), ("POST", station + "/v1/readings", {"readings": []})
            for name, request, due in (("reader", read, 200), ("reader", send, 403), ("sender", read, 403), ("sender", send, 200),
                                       ("revoked", self.random.choice((read, send)), 401)):
                self.record.write("knock", token=name, url=request[1], due=due, status=self.holders[name].call(*request).status)
