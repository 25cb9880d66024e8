"""Kills an earlier release under load, and checks that this one opens its folders, its store and its backup whole. In review/:

    python3 -m cutoffs.released FORMAT OLD_PROGRAM ../bin/gridline NEW_FOLDER

FORMAT is that of the old release's folders, from 1 to 8. History began with 2, and later graces and the archive with 7. It takes about three minutes.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import numpy
from cutoffs.readers import body_of
from cutoffs.record import BIN_MS, CITY, LATE, SOUTH, UNKNOWN, WEST, Record
from cutoffs.roads import Map, invent_streets
from cutoffs.senders import Senders, as_json
from cutoffs.tally import Tally
from cutoffs.truth import Truth
from cutoffs.verdict import check_numbers
from local import Local
from wire import now_ms

SITES = [(WEST + 100_000 + i % 3 * 200_000, SOUTH + 100_000 + i // 3 * 200_000) for i in range(6)]
GRACES = [500, 2500, 7500, 20_500]
KEPT_OF_AN_ANSWER = "status", "count", "values", "mean_mps", "above"
KEPT_OF_A_QUERY = "area", "width_m", "direction", "classes", "weight", "name", "limit_mps", "labels", "quantiles", "window_s", "refresh_s", "epsilon", "grace_ms"


class PlainSenders(Senders):
    def deliver(self, station: str, readings: numpy.ndarray) -> numpy.ndarray:
        return as_json(self.api, station, readings, None)


class Upgrade:
    def __init__(self, version: int, old: Path, folder: Path, seed: int) -> None:
        self.version, self.random, self.record = version, Random(seed), Record(GRACES[0])
        self.tally, self.heard, self.graces = Tally(self.record), [], GRACES if version >= 7 else GRACES[:1]
        self.city = {"bbox": [value / 1e7 for value in CITY], "stations": [{"id": i, "lon": x / 1e7, "lat": y / 1e7} for i, (x, y) in enumerate(SITES)]}
        self.city |= ({"history_bin_s": BIN_MS // 1000} if version >= 2 else {}) | ({"later_graces_ms": GRACES[1:], "archive_days": 2} if version >= 7 else {})
        self.streets, self.local = invent_streets(self.random, CITY, SITES[0], 12), Local(old, folder, self.city)
        (folder / "city.streets.geojson").write_text(json.dumps(Map(self.streets, 8, False).body()["streets"]))
        plain = {"box": CITY, "quantiles": [0, 0.5, 0.85], "epsilon": 0, "window_s": 5, "refresh_s": 5}
        self.queries = {"city": plain, "west": plain | {"box": (WEST, SOUTH, WEST + 233_333, SOUTH + 301_000), "epsilon": 0.01}}
        self.queries |= {"buses": plain | {"classes": ["bus"], "weight": "distance", "heading_deg": [315, 45]}} if version >= 2 else {}
        self.queries |= {"waits": plain | {"grace_ms": GRACES[2]}} if version >= 7 else {}

    def call(self, method: str, path: str, body: dict | None = None) -> dict:
        reply, _ = self.local.cluster.insist(self.random, method, path, body)
        if reply.status not in (200, 201):
            raise RuntimeError(f"{method} {path}: {reply}")
        return reply.body

    def command(self, *words: object) -> None:
        done = subprocess.run([self.local.program, *words, "--dir", self.local.manifest_path.parent], capture_output=True, text=True)
        print(done.stdout, done.stderr, flush=True)
        done.check_returncode()

    def definitions(self) -> dict[str, dict]:
        listed = {query["id"]: self.call("GET", "/v1/queries/" + query["id"]) for query in self.call("GET", "/v1/queries")["queries"]}
        return {name: {field: query[field] for field in KEPT_OF_A_QUERY if field in query} for name, query in listed.items()}

    def history(self, names: list[str], start: int, end: int) -> dict[tuple[str, int], dict]:
        path = f"/history?from_ms={start}&to_ms={end}&step_s={BIN_MS // 1000}"
        return {(name, answer["end_ms"]): answer for name in names * (self.version >= 2) for answer in self.call("GET", f"/v1/queries/{name}{path}")["answers"]}

    def compare(self, what: str, before: dict, after: dict, fields: tuple[str, ...]) -> None:
        for key, old in before.items():
            self.tally.test("P5", all(old[field] == after.get(key, {}).get(field) for field in fields if field in old), now_ms(), what, key, old, "is", after.get(key))

    def run(self, new: Path) -> None:
        local, record = self.local, self.record
        for name, query in self.queries.items():
            self.call("PUT", "/v1/queries/" + name, body_of(query))
        if self.version >= 7:
            self.command("query", "add-streets")
        start = (now_ms() // BIN_MS + 2) * BIN_MS
        senders = PlainSenders(local.cluster, record, self.random.randrange(1000), 4000, self.graces, SITES[0], self.streets, tags=False)
        time.sleep(70 if self.version >= 7 else 30)
        self.command("backup", local.folder / "backup.json")
        queries = self.definitions()
        steps = self.history(list(queries), start, now_ms() // BIN_MS * BIN_MS)
        steps = {key: answer for key, answer in steps.items() if answer["status"] in ("ok", "empty") and answer.get("final", True)}
        time.sleep(self.random.uniform(0, 5))
        local.kill_everything()
        killed, local.program = now_ms(), str(new)
        local.up()
        senders.send_again(killed - 10_000, killed)
        time.sleep(15)
        senders.rate, end = 0, (now_ms() // BIN_MS + 2) * BIN_MS
        time.sleep(45 + self.graces[-1] // 1000)

        self.compare("a query", queries, self.definitions(), KEPT_OF_A_QUERY)
        history = self.history(list(queries), start, end)
        self.compare("history", steps, history, KEPT_OF_AN_ANSWER)
        self.heard += [("history", name, answer) for (name, _), answer in history.items()]
        for name, query in self.queries.items():
            question = body_of(query, "refresh_s", "grace_ms")
            self.heard += [("ask", name, self.call("POST", "/v1/ask", question | {"end_ms": at})) for at in range(start, end + 1, BIN_MS)]
        self.check_counts(senders)
        self.move(new, queries, start, end, steps)

    def move(self, new: Path, queries: dict, start: int, end: int, steps: dict) -> None:
        """Restores the old release's backup to a new cluster, which continues the history."""
        old = self.local
        old.kill_everything()
        with Local(new, old.folder / "moved", self.city, ["--history-store", str(old.manifest_path.parent / "history"), "--replaces"]) as self.local:
            time.sleep(20)
            self.command("restore", old.folder / "backup.json", *["--unedited"] * (2 <= self.version <= 7))
            self.compare("a restored query", queries, self.definitions(), KEPT_OF_A_QUERY)
            time.sleep(10)
            self.compare("continued history", steps, self.history(list(queries), start, end), KEPT_OF_AN_ANSWER)

    def check_counts(self, senders: Senders) -> None:
        saved, late, unknown = numpy.zeros((3, senders.count), bool)
        for batch in self.record.batches:
            for said, these in (saved, batch.statuses == 0), (late, batch.statuses == LATE), (unknown, batch.statuses == UNKNOWN):
                said[batch.numbers[these]] = True
        self.tally.test("G1", not (saved & late).any(), 0, "saved and late:", senders.readings[:senders.count][saved & late][:5])
        rows = numpy.flatnonzero(saved | unknown & ~late)
        rows = rows[senders.readings["time"][rows].argsort()]
        table = {name: senders.readings[name][rows] for name in ("x", "y", "speed", "heading", "kind", "tag")}
        truth = Truth(table | {"second": senders.readings["time"][rows] // 1000, "soonest": 0 * rows, "latest": ~saved[rows] * (1 << 62)}, {})
        self.tally.figures.update({"saved": int(saved.sum()), "in doubt": int((~saved[rows]).sum())})
        for source, name, answer in self.heard:
            whole = answer["status"] in ("ok", "empty") and answer["final"]
            self.tally.test("A6", whole, answer["end_ms"], source, answer)
            if whole and name in self.queries:
                check_numbers(self.tally, truth, self.queries[name], [(source, answer["end_ms"], answer)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("format", type=int)
    for name in "old", "new", "folder":
        parser.add_argument(name, type=Path)
    parser.add_argument("--seed", type=int, default=Random().randrange(10**6))
    options = parser.parse_args()
    options.folder.mkdir()
    print("seed", options.seed, flush=True)
    upgrade = Upgrade(options.format, options.old.resolve(), options.folder.resolve(), options.seed)
    try:
        with upgrade.local:
            upgrade.run(options.new.resolve())
    finally:
        upgrade.tally.report()
    return int(bool(upgrade.tally.broken))


if __name__ == "__main__":
    status = main()
    sys.stdout.flush()
    os._exit(status)  # the senders' threads never end
