"""Keeps some queries and rules as files, applies them again and again while nodes fail, and reads the audit log."""

import json
import os
import subprocess
import threading
from random import Random

import geometry
from local import Local
from record import FILED, Recorder


class Clerk:
    def __init__(self, local: Local, recorder: Recorder) -> None:
        self.local, self.recorder, self.record, self.random = local, recorder, recorder.record, Random(f"clerk {recorder.seed}")
        self.file, self.filed = local.folder / "filed.json", {"queries": {}, "rules": {}}
        self.last_entry = 0

    def run(self, stopping: threading.Event) -> None:
        while not stopping.wait(self.random.choice((0, 0, 3))):
            self.edit()
            self.apply()
            self.read_audit(max(0, self.last_entry - 20))

    def edit(self) -> None:
        """Adds, changes, replaces and deletes some of each."""
        random, queries = self.random, self.filed["queries"]
        for name in (f"{FILED}{number}" for number in random.sample(range(20), 6)):
            if name in queries and random.random() < 0.25:
                del queries[name]
            elif name in queries and random.random() < 0.6:
                queries[name] |= {"limit_mps": random.randint(5, 30), "labels": {"team": "clerk", "zone": random.choice("ab")}}
            else:
                queries[name] = {"area": geometry.to_geojson(random.choice(self.recorder.town.areas[7:10])), "quantiles": [0.5], "window_s": 10, "refresh_s": 5,
                                 "epsilon": random.randint(1, 20) / 100, "labels": {"team": "clerk"}}
        watched = {"query": random.choice(sorted(queries))}, {"selector": "team=clerk,zone!=b"}
        self.filed["rules"] = {f"{FILED}{number}": random.choice(watched) | {"quantile": 0.5, "above_mps": random.randint(5, 7), "labels": {"team": "clerk"}}
                               for number in random.sample(range(3), 2)}
        self.file.write_text(json.dumps(self.filed))

    def apply(self) -> None:
        """After any failure it is applied again, as the manual says. Once it has succeeded, the cluster must agree with the file."""
        cluster, before = self.local.cluster, self.listed()
        command = [self.local.program, "apply", "-f", self.file, "--prune", "-l", "team=clerk", "--yes"]
        command += ["--ca", self.local.manifest["ca"]] if cluster.tls else []
        while True:
            gateways = ",".join(self.random.sample(cluster.gateways, len(cluster.gateways)))
            done = subprocess.run([*command, "--api", gateways], capture_output=True, text=True, env=os.environ | {"GRIDLINE_TOKEN": cluster.token})
            if done.returncode == 0:
                break
            self.record.write("apply failed", error=done.stderr[-500:])
            if self.recorder.stopping.wait(1):
                return
        self.record.write("applied", filed=self.filed, before=before, after=self.listed())

    def listed(self) -> dict[str, dict]:
        return {"queries": self.list_of("queries"), "rules": self.list_of("alerts")}

    def list_of(self, kind: str) -> dict[str, dict]:
        while True:
            reply, _ = self.local.cluster.insist(Random(), "GET", "/v1/" + kind)
            if not reply.body.get("stale"):
                return {one["id"]: one for one in reply.body[kind] if one["id"].startswith(FILED)}

    def read_audit(self, after: int) -> None:
        entries, more = [], True
        while more:
            reply, _ = self.local.cluster.insist(Random(), "GET", f"/v1/audit?after={entries[-1]['number'] if entries else after}")
            entries, more = entries + reply.body["entries"], reply.body["more"]
        self.last_entry = entries[-1]["number"]
        self.record.write("audit", after=after, entries=entries)
