#!/usr/bin/env python3
"""Faults that are aimed at one rule each, recorded and checked as in run.py. It must be root, in a network of its own:

    unshare -n python3 review/aimed.py without_coordinators --stations 4
"""

import argparse
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from random import randrange

from check import RECOVERY_MS, Check, read
from faults import RESUME_S, Faults
from local import Local, is_running
from record import Record, Recorder
from run import CALM_S, build
from town import Town
from wire import now_ms

LEASE_S = 10
ISLANDER = 61000  # the user whose processes are cut off


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


class Aimed(Faults):
    def without_coordinators(self):
        """With no coordinator, stations are killed, paused and restarted one at a time, each for longer than a lease."""
        coordinators, stations = self.local.named("coordinator"), self.local.named("station")
        self.local.kill(coordinators)
        self.demand_unbroken("without coordinators", LEASE_S + 3)
        for name, number in zip(self.random.sample(stations, 3), (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL)):
            self.local.send([name], number)
            self.demand_unbroken(f"without coordinators and {name}", 2 * LEASE_S)
            self.local.kill([name])
            self.local.restart([name])
            self.demand_unbroken(f"while {name} starts without coordinators", 2 * LEASE_S)
        self.local.restart(coordinators)
        return "stations fail in turn without coordinators"

    def silent_coordinators(self):
        """The leading coordinator runs but can commit nothing, and a station dies meanwhile."""
        followers = [name for name in self.local.named("coordinator") if name != self.local.leader()]
        victim = self.random.choice(self.local.named("station"))
        self.local.send(followers, signal.SIGSTOP)
        time.sleep(LEASE_S - 1)
        self.local.kill([victim])
        self.demand_unbroken("beside a leader without followers", 2 * LEASE_S)
        self.local.send(followers, signal.SIGCONT)
        self.local.restart([victim])
        return f"pause two coordinators, and kill {victim}"

    def cut_without_coordinators(self):
        """A whole group is cut off until its lease is over. The cut heals, and no coordinator is there to help."""
        coordinators, island = self.local.named("coordinator"), self.group()
        self.move(island)
        self.local.kill(coordinators)
        with self.cut(island):
            time.sleep(2 * LEASE_S)
        self.demand_service("after the cut", RESUME_S)
        self.demand_unbroken("after the cut", LEASE_S + 3)
        self.local.restart(coordinators)
        return "cut off " + " ".join(island) + " without coordinators"

    def cut_from_the_centre(self):
        """All stations are cut off from the coordinators, who take them for dead. The operator tries to replace every group."""
        coordinators = self.local.named("coordinator")
        island = self.local.named("station")
        self.move(island)
        with self.cut(island, coordinators):
            self.demand_unbroken("cut off from the coordinators", 4 * LEASE_S)
            self.replace_groups()
            self.demand_unbroken("after replace-group was tried", LEASE_S + 3)
        return "cut off every station from the coordinators"

    def replace_a_cut_group(self):
        """Two members of a group are cut off, with fewer than half of the stations, and are given up while senders still reach them."""
        start, island = now_ms(), self.group()[:2]
        self.move(island)
        with self.cut(island):
            time.sleep(LEASE_S + 2)
            self.replace_groups()
            self.demand_service("from the new logs", 2 * RESUME_S)
            self.record.write("given up", before=now_ms())
        self.in_doubt = start - 3000, now_ms()
        return "replace the groups of " + " ".join(island)

    def replace_beside_a_twin(self):
        """Half of a city of four is cut off. The operator starts an empty station in the name of one of them, to make up a majority."""
        island = self.group()[:2]
        self.move(island)
        with self.cut(island):
            time.sleep(LEASE_S + 2)
            twin = self.local.duplicate(island[0])
            time.sleep(3 * LEASE_S + 5)  # until it counts as healthy
            self.replace_groups()
            time.sleep(LEASE_S)
        self.record.write("given up", before=now_ms() - 45_000)
        self.demand("F2", f"the old {island[0]} stops", lambda: not is_running(self.local.nodes[island[0]]["pid"]), RESUME_S)
        self.local.forget(island[:1])
        self.demand_service("after the cut", 2 * RESUME_S)
        return f"try to replace the groups of {' '.join(island)} beside {twin}"

    def frozen(self):
        """One node of each role freezes, one after another, and none wakes until the end."""
        names = [self.random.choice(self.local.named(role)) for role in ("merger", "station", "gateway")] + [self.local.leader()]
        for name in self.random.sample(names, len(names)):
            self.local.send([name], signal.SIGSTOP)
            self.demand_unbroken(f"since {name} froze", 2 * LEASE_S)
        self.demand_unbroken("with all four frozen", 3 * LEASE_S)
        self.local.send(names, signal.SIGCONT)
        self.demand_unbroken("since they woke", 2 * LEASE_S)
        return "freeze " + " ".join(names)

    def unreachable_merger(self):
        """The stations cannot connect to one merger, though it can connect to them. Its partner then dies, and the cut heals."""
        island, (cut_off, partner, *_) = self.local.named("station"), self.local.named("merger")
        self.move(island)
        with self.cut(island, [cut_off]):
            self.demand_unbroken(f"while {cut_off} cannot be reached", 3 * LEASE_S)
            self.local.kill([partner])
            time.sleep(LEASE_S)
        self.demand_service(f"from {cut_off} alone", RESUME_S)
        self.local.restart([partner])
        return f"cut the stations off from {cut_off}, and kill {partner}"

    def overload(self):
        """For a while the traffic is far too much for the uplinks. One station is paused meanwhile, and another dies."""
        stations = self.local.named("station")
        for name in stations:
            self.local.kill([name])
            self.local.restart([name], ["--uplink-mbit", "1"])
            self.local.await_health()
        start = now_ms()
        self.senders.rate *= 15
        time.sleep(LEASE_S)
        self.record.write("overload", span=[start + 3000, now_ms() - 2000])
        self.pause(self.random.sample(stations, 1))
        self.outage(self.random.sample(stations, 1))
        time.sleep(LEASE_S / 2)
        self.senders.rate //= 15
        self.record.write("given up", before=now_ms())
        self.demand_service("after the overload", RESUME_S)
        return "overload every uplink"

    def replace_groups(self):
        status, _ = self.local.cluster.insist(self.random, "GET", "/v1/status")
        for group in status.body["groups"]:
            if not group.get("leader"):
                said = subprocess.run([self.local.program, "replace-group", str(group["group"]), "--yes", "--dir", self.local.manifest_path.parent],
                                      capture_output=True, text=True)
                print((said.stdout + said.stderr).strip(), flush=True)

    def demand_unbroken(self, what, seconds):
        """Every second of a span must be answered for the whole city, and be wholly observed."""
        start = now_ms() // 1000 * 1000 + 1000
        time.sleep(seconds)
        self.record.write("unbroken", what=what, span=[start, now_ms() - 2000])

    def move(self, names):
        """Restarts nodes as another user, by which their packets can be told from the rest."""
        subprocess.run(["chmod", "-R", "a+rwX", self.local.folder], check=True)
        for name in names:
            self.local.kill([name])
            subprocess.run(["chown", "-R", str(ISLANDER), self.local.nodes[name]["data_dir"]], check=True)
            self.local.nodes[name]["user"] = ISLANDER
            self.local.restart([name])
            self.local.await_health()

    @contextmanager
    def cut(self, island, others=None):
        """Drops what passes between the island and the rest, or only its calls to some others. Clients still reach all."""
        def ports(names):
            return [argv[argv.index("--listen") + 1].rpartition(":")[2] for argv in (self.local.nodes[name]["argv"] for name in names)]

        far = ports(others or self.local.nodes.keys() - set(island))
        rules = [f"uidrange {ISLANDER}-{ISLANDER} dport {port}" for port in far] + [f"uidrange 0-0 dport {port}" for port in ports(island) if not others]
        for rule in rules:
            ip(f"rule add pref 1 {rule} blackhole")
        yield
        for rule in rules:
            ip(f"rule del pref 1 {rule} blackhole")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fault", choices=("without_coordinators", "silent_coordinators", "cut_without_coordinators", "cut_from_the_centre",
                                          "replace_a_cut_group", "replace_beside_a_twin", "frozen", "unreachable_merger", "overload"))
    parser.add_argument("--seed", type=int, default=randrange(10**6))
    parser.add_argument("--stations", type=int, default=9)
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument("--program", type=Path, help="by default it is built from this tree")
    options = parser.parse_args()
    if subprocess.check_output(["ip", "link", "show", "up"]):
        sys.exit("this changes the routing rules, so run it under unshare -n")
    for words in ("link set lo up", "rule add pref 2 lookup local", "rule del pref 0"):
        ip(words)
    folder = Path(tempfile.mkdtemp(prefix=f"gridline-aimed-{options.seed}-"))
    print(f"{options.fault}, {options.stations} stations, seed {options.seed}, in {folder}", flush=True)
    record = Record(folder / "record.jsonl")
    with Local(options.program or build(folder), folder, Town(options.seed).city_file(options.stations)) as local:
        recorder, faults = Recorder(local.cluster, record, options.seed, options.rate), Aimed(local, record, options.seed)
        recorder.start(changes=False)
        time.sleep(CALM_S)
        start, faults.in_doubt, faults.senders = now_ms(), None, recorder.senders
        what = getattr(faults, options.fault)()
        local.await_health()
        record.write("fault", what=what, single=False, **{"from": start}, **({"in_doubt": faults.in_doubt} if faults.in_doubt else {}))
        time.sleep(RECOVERY_MS / 1000 + CALM_S)
        recorder.finish(faults.in_doubt)
    check = Check(read(folder / "record.jsonl")).run()
    check.report()
    if not check.broken:
        shutil.rmtree(folder)
    return 1 if check.broken else 0


if __name__ == "__main__":
    sys.exit(main())
