#!/usr/bin/env python3
"""Faults that are aimed at one rule each, recorded and checked as in run.py. It must be root, in a network of its own:

    unshare -n python3 review/aimed.py without_coordinators --stations 4
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from random import randrange

from check import RECOVERY_MS, Check, read
from faults import RESUME_S, Faults
from flood import Flood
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
        """With no coordinator, stations are paused one at a time, each for longer than a lease. Then one restarts, and waits."""
        coordinators, stations = self.local.named("coordinator"), self.local.named("station")
        self.local.kill(coordinators)
        self.demand_unbroken("without coordinators", LEASE_S + 3)
        *paused, restarted = self.random.sample(stations, 3)
        for name in paused:
            self.local.send([name], signal.SIGSTOP)
            self.demand_of_raft(f"without coordinators and {name}", 2 * LEASE_S)
            self.local.send([name], signal.SIGCONT)
            if self.paired:
                self.demand_service(f"once {name} is back", RESUME_S)
            self.demand_unbroken(f"while {name} catches up without coordinators", 2 * LEASE_S)
        self.local.kill([restarted])
        self.demand_of_raft(f"without coordinators and {restarted}", 2 * LEASE_S)
        self.local.restart([restarted])
        self.demand_of_raft(f"while {restarted} waits for the coordinators", 2 * LEASE_S)
        self.local.restart(coordinators)
        return "stations fail in turn without coordinators"

    def silent_coordinators(self):
        """The leading coordinator runs but can commit nothing, and a station dies meanwhile."""
        followers = [name for name in self.local.named("coordinator") if name != self.local.leader()]
        victim = self.random.choice(self.local.named("station"))
        self.local.send(followers, signal.SIGSTOP)
        time.sleep(0 if self.paired else LEASE_S - 1)
        self.local.kill([victim])
        self.demand_unbroken("beside a leader without followers", LEASE_S if self.paired else 2 * LEASE_S)
        time.sleep(LEASE_S * self.paired)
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

    def replace_beside_moved_grantors(self):
        """Most grantors are cut off with two members. Three of them are in no group, and empty stations are started in their names."""
        idle = self.replace_beside_idle_grantors(self.local.duplicate)
        self.local.forget(idle)
        return "try to replace groups beside twins of " + " ".join(idle)

    def replace_beside_forgotten_grantors(self):
        """The same, but those three are forgotten."""
        return "try to replace groups after forgetting " + " ".join(self.replace_beside_idle_grantors(lambda name: self.operate("forget", name)))

    def replace_beside_idle_grantors(self, change):
        idle = self.random.sample(self.local.named("station"), 3)
        for name in idle:
            self.operate("drain", "--wait", name)
        island = idle + self.group()[:2]
        self.move(island)
        with self.cut(island):
            time.sleep(LEASE_S + 2)
            for name in idle:
                change(name)
            time.sleep(2 * LEASE_S)
            self.replace_groups()
            time.sleep(LEASE_S)
        self.record.write("given up", before=now_ms())
        self.demand_service("after the cut", 2 * RESUME_S)
        return idle

    def twins_of_a_group(self):
        """A whole group is cut off, and empty stations are started in all three names. Later the cut heals."""
        island = self.group()
        self.move(island)
        with self.cut(island):
            for name in island:
                self.local.duplicate(name)
            time.sleep(4 * LEASE_S)
        self.record.write("given up", before=now_ms())
        self.demand("F2", "the old processes stop", lambda: not any(is_running(self.local.nodes[name]["pid"]) for name in island), 2 * RESUME_S)
        self.local.forget(island)
        self.demand_service("after the cut", 2 * RESUME_S)
        return "start twins of " + " ".join(island)

    def replace_on_a_false_word(self):
        """Two members are cut off, and the operator says that they have stopped. If they are half of the city, promises are broken, as documented."""
        start, island = now_ms(), self.group()[:2]
        dead = self.random.sample([name for name in self.local.named("station") if name not in island], max(0, len(self.local.named("station")) // 2 - 2))
        for name in dead:
            self.operate("drain", "--wait", name)
        self.move(island)
        self.local.kill(dead)
        with self.cut(island):
            self.local.duplicate(island[0], new_id="99")
            time.sleep(4 * LEASE_S)
            self.replace_groups("--earlier-stopped")
            time.sleep(LEASE_S)
        self.local.restart(dead)
        self.record.write("given up", before=now_ms())
        self.in_doubt = start - 3000, now_ms()
        return "say that " + " ".join(island) + " have stopped"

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

    def flood(self):
        """All stations share one core, and get far more JSON than it can decode, from senders that never back off."""
        core = str(max(os.sched_getaffinity(0)))
        for name in self.local.named("station"):
            self.local.kill([name])
            self.local.nodes[name]["argv"][:0] = ["taskset", "-c", core]
            self.local.restart([name])
            self.local.await_health()
        time.sleep(LEASE_S / 2)
        with Flood(self.senders).running(threads=200):
            time.sleep(2 * LEASE_S)
        self.demand_service("after the flood", RESUME_S)
        self.demand_unbroken("after the flood", LEASE_S + 3)
        return "flood the stations with JSON"

    def stale_stamps(self):
        """A drained station, which has no peer to confirm its clock, is sent readings of very many seconds that are long past."""
        name = self.random.choice(self.local.named("station"))
        self.operate("drain", "--wait", name)
        time.sleep(LEASE_S)
        start, url, place = now_ms(), self.local.nodes[name]["http"], self.senders.town.places[0]
        for _ in range(3):
            verdicts = self.local.cluster.post_readings(url, [(1, start - 100_000 - 1000 * age, *place, 0) for age in range(60_000)], 5)
            self.demand("R3", "stale readings are answered", lambda verdicts=verdicts: set(verdicts) <= {"expired", "shed"}, 0)
        self.record.write("unbroken", what="beside stale readings", span=[start // 1000 * 1000, now_ms() + 3000])
        return "send stale readings to " + name

    def stutter(self):
        """Stations and mergers keep freezing for moments, so that frames and their drafts come late, twice, and from changing leaders."""
        names = self.local.named("station") + self.local.named("merger")
        for _ in range(150):
            frozen = self.random.sample(names, self.random.randint(1, 3))
            self.local.send(frozen, signal.SIGSTOP)
            time.sleep(self.random.choice((0.05, 0.15, 0.3, 0.6, 1.2)))
            self.local.send(frozen, signal.SIGCONT)
            self.linger(0, 0.3)
        return "freeze stations and mergers for moments"

    def forgetful_follower(self):
        """Routers have asked the followers to say when they lead. Those restart and forget it, and then the leader freezes."""
        for _ in range(3):
            status, _ = self.local.cluster.insist(self.random, "GET", "/v1/status")
            leader, *followers = (f"station-{member}" for member in self.random.choice(status.body["groups"])["members"])
            self.local.send([leader], signal.SIGSTOP)
            time.sleep(0.4)
            self.local.send([leader], signal.SIGCONT)
            for name in followers:
                self.outage([name], most=0)
                self.local.await_health()
            time.sleep(6)
            self.local.send([leader], signal.SIGSTOP)
            self.demand_unbroken(f"since {leader} froze", LEASE_S)
            self.local.send([leader], signal.SIGCONT)
            time.sleep(LEASE_S)
        return "restart followers, and freeze their leader"

    def empty_after_a_successor(self):
        """A group gets a successor log. Then all restart before the coordinators, one member empty."""
        away, restarted, empty = self.group()
        self.local.kill([away])
        self.outage([restarted], most=0)
        self.demand_service(f"without {away}", RESUME_S)
        self.local.restart([away])
        self.local.await_health()
        self.await_settlement()
        time.sleep(LEASE_S / 2)
        self.local.kill(self.local.nodes)
        self.spoil_disk(empty, "empty")
        self.blackout(self.local.named("coordinator"))
        self.demand_unbroken("after the restart", 2 * LEASE_S)
        return f"restart before the coordinators, with {empty} empty"

    def emptied_group(self):
        """All restart without coordinators, and a whole group is empty. Its readings are lost, so the past must be incomplete and never wrong."""
        members, coordinators = self.group(), self.local.named("coordinator")
        time.sleep(LEASE_S + 3)
        self.local.kill(self.local.nodes)
        for name in members:
            self.spoil_disk(name, "empty")
        self.local.restart([name for name in self.local.nodes if name not in coordinators])
        time.sleep(3 * LEASE_S)
        self.local.restart(coordinators)
        self.demand_service("from a new log", 2 * RESUME_S)
        self.record.write("given up", before=now_ms())
        self.in_doubt = 0, now_ms()
        return "restart without coordinators, and empty " + " ".join(members)

    def careless_operator(self):
        """Nodes are cut off, frozen or killed, and somebody keeps trying the runbook's commands on any node or group. Only --earlier-stopped is never said."""
        start, stations = now_ms(), self.local.named("station")
        island = self.random.sample(stations, self.random.randint(2, len(stations) // 2 + 1)) + self.random.sample(self.local.named("coordinator"), 1)
        self.move(island)
        for _ in range(4):
            names = self.many()
            with self.cut(island) if self.random.random() < 0.7 else nullcontext():
                self.local.send(names, self.random.choice((signal.SIGSTOP, signal.SIGKILL, signal.SIGCONT)))
                self.try_commands(self.random.randint(5, 3 * LEASE_S))
                self.local.send(names, signal.SIGCONT)
                self.local.restart([name for name in names if not is_running(self.local.nodes[name]["pid"])])
                self.try_commands(2 * LEASE_S)
            self.try_commands(LEASE_S)
        for name in self.local.nodes:
            self.local.cluster.insist(self.random, "DELETE", f"/v1/nodes/{name}/drain")
        self.demand_service("after the commands", 4 * RESUME_S)
        self.record.write("given up", before=now_ms())
        self.in_doubt = start - 3000, now_ms()
        return "run any command at any time"

    def try_commands(self, seconds):
        deadline, nodes = time.monotonic() + seconds, self.local.named("station") + self.local.named("merger")
        while time.monotonic() < deadline:
            name, group = self.random.choice(nodes), str(self.random.randrange(len(self.local.named("station"))))
            words = self.random.choice((["drain", name], ["drain", "--undo", name], ["forget", name], *[["replace-group", group, "--yes"]] * 3))
            with suppress(subprocess.TimeoutExpired):
                self.operate(*words, timeout=2)
            time.sleep(0.2)

    def many_directions(self):
        """So many queries ask for a direction that mergers sort the readings by heading, and their frames come late and in parts."""
        for number in range(150):
            headings = [self.random.choice((0, 23, 24, 44, 45, 46, 314, 359)), self.random.randrange(360)]
            query = self.senders.town.query(self.random, self.random.choice(self.senders.town.areas[5:7] + self.senders.town.areas[10:]))
            self.recorder.put(self.random, f"passing-{number}", query | {"heading_deg": headings[::self.random.choice((1, -1))], "window_s": self.random.randint(1, 9)})
        return self.stutter()

    def replace_groups(self, *flags):
        status, _ = self.local.cluster.insist(self.random, "GET", "/v1/status")
        for group in status.body["groups"]:
            if not group.get("leader"):
                self.operate("replace-group", str(group["group"]), "--yes", *flags)

    def operate(self, *words, timeout=None):
        said = subprocess.run([self.local.program, *words, "--dir", self.local.manifest_path.parent], capture_output=True, text=True, timeout=timeout)
        print((said.stdout + said.stderr).strip(), flush=True)

    def demand_unbroken(self, what, seconds):
        """Every second of a span must be answered for the whole city, and be wholly observed."""
        start = now_ms() // 1000 * 1000 + 1000
        time.sleep(seconds)
        self.record.write("unbroken", what=what, span=[start, now_ms() - 2000])

    def demand_of_raft(self, what, seconds):
        """A group of pairs that lacks both the coordinators and a member stops, until either returns."""
        if self.paired:
            time.sleep(seconds)
        else:
            self.demand_unbroken(what, seconds)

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
                                          "replace_a_cut_group", "replace_beside_a_twin", "replace_beside_moved_grantors", "replace_beside_forgotten_grantors",
                                          "twins_of_a_group", "replace_on_a_false_word", "frozen", "unreachable_merger", "overload", "flood",
                                          "stale_stamps", "stutter", "forgetful_follower", "empty_after_a_successor", "emptied_group", "careless_operator",
                                          "many_directions", "empty_each_in_turn"))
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
    city = Town(options.seed).city_file(options.stations)
    with Local(options.program or build(folder), folder, city) as local:
        recorder, faults = Recorder(local.cluster, record, options.seed, options.rate), Aimed(local, record, options.seed)
        recorder.start(changes=False)
        time.sleep(CALM_S)
        start, faults.in_doubt, faults.recorder, faults.senders = now_ms(), None, recorder, recorder.senders
        faults.paired = True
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
