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

from check import RECOVERY_MS, Check, least_observed, read
from faults import RESUME_S, Faults
from flood import Flood
from local import Local, is_running
from record import Record, Recorder
from run import CALM_S, build
from town import Town
from wire import now_ms

SPELL_S = 10
ISLANDER = 61000  # the user whose processes are cut off


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


class Aimed(Faults):
    lost_groups: list[int] | None = None  # if a fault knows whose seconds it puts in doubt

    def without_coordinators(self):
        """With no coordinator, stations are paused one at a time. Their groups may stop meanwhile. Then one restarts, and waits."""
        coordinators, stations = self.local.named("coordinator"), self.local.named("station")
        self.local.kill(coordinators)
        self.demand_unbroken("without coordinators", SPELL_S + 3)
        *paused, restarted = self.random.sample(stations, 3)
        for name in paused:
            self.local.send([name], signal.SIGSTOP)
            time.sleep(2 * SPELL_S)
            self.local.send([name], signal.SIGCONT)
            self.demand_service(f"once {name} is back", RESUME_S)
            self.demand_unbroken(f"while {name} catches up without coordinators", 2 * SPELL_S)
        self.local.kill([restarted])
        time.sleep(2 * SPELL_S)
        self.local.restart([restarted])
        time.sleep(2 * SPELL_S)
        self.local.restart(coordinators)
        return "stations fail in turn without coordinators"

    def silent_coordinators(self):
        """The leading coordinator runs but can commit nothing, and a station dies meanwhile."""
        followers = [name for name in self.local.named("coordinator") if name != self.local.leader()]
        victim = self.random.choice(self.local.named("station"))
        self.local.send(followers, signal.SIGSTOP)
        self.local.kill([victim])
        self.demand_unbroken("beside a leader without followers", SPELL_S)
        time.sleep(SPELL_S)
        self.local.send(followers, signal.SIGCONT)
        self.local.restart([victim])
        return f"pause two coordinators, and kill {victim}"

    def cut_without_coordinators(self):
        """A whole group is cut off for 20 s. The cut heals, and no coordinator is there to help."""
        coordinators, island = self.local.named("coordinator"), self.group()
        self.move(island)
        self.local.kill(coordinators)
        with self.cut(island):
            time.sleep(2 * SPELL_S)
        self.demand_service("after the cut", RESUME_S)
        self.demand_unbroken("after the cut", SPELL_S + 3)
        self.local.restart(coordinators)
        return "cut off " + " ".join(island) + " without coordinators"

    def cut_from_the_centre(self):
        """All stations are cut off from the coordinators, who take them for dead."""
        coordinators = self.local.named("coordinator")
        island = self.local.named("station")
        self.move(island)
        with self.cut(island, coordinators):
            self.demand_unbroken("cut off from the coordinators", 4 * SPELL_S)
            self.demand_unbroken("once they are taken for dead", SPELL_S + 3)
        return "cut off every station from the coordinators"

    def cut_off_two(self):
        """Two members of a group are cut off, with fewer than half of the stations, and are replaced while senders still reach them."""
        island = self.group()[:2]
        self.move(island)
        with self.cut(island):
            time.sleep(SPELL_S + 2)
            self.demand_service("from other stations", 2 * RESUME_S)
        return "cut off " + " ".join(island)

    def cut_beside_a_twin(self):
        """Half of a city of four is cut off. The operator starts an empty station in the name of one of them."""
        island = self.group()[:2]
        self.move(island)
        with self.cut(island):
            time.sleep(SPELL_S + 2)
            twin = self.local.duplicate(island[0])
            time.sleep(3 * SPELL_S + 5)  # until it counts as healthy
            time.sleep(SPELL_S)
        self.record.write("given up", before=now_ms() - 45_000)
        self.demand("F2", f"the old {island[0]} stops", lambda: not is_running(self.local.nodes[island[0]]["pid"]), RESUME_S)
        self.local.forget(island[:1])
        self.demand_service("after the cut", 2 * RESUME_S)
        return f"cut off {' '.join(island)} beside {twin}"

    def cut_beside_idle_twins(self):
        """Two members are cut off with three stations that are in no group. Empty stations are started in the names of those three."""
        idle = self.cut_with_idle_stations(self.local.duplicate)
        self.local.forget(idle)
        return "cut off two members beside twins of " + " ".join(idle)

    def cut_beside_forgotten_stations(self):
        """The same, but those three are forgotten."""
        return "cut off two members, and forget " + " ".join(self.cut_with_idle_stations(lambda name: self.operate("forget", name)))

    def cut_with_idle_stations(self, change):
        idle = self.random.sample(self.local.named("station"), 3)
        for name in idle:
            self.operate("drain", "--wait", name)
        island = idle + self.group()[:2]
        self.move(island)
        with self.cut(island):
            time.sleep(SPELL_S + 2)
            for name in idle:
                change(name)
            time.sleep(2 * SPELL_S)
            time.sleep(SPELL_S)
        self.demand_service("after the cut", 2 * RESUME_S)
        return idle

    def twins_of_a_group(self):
        """A whole group is cut off, and empty stations are started in all three names. That loses its disks, and it waits for autonomy_s."""
        island = self.group()
        before = self.groups_with_two_of(island)
        self.move(island)
        self.lost_groups = sorted(before | self.groups_with_two_of(island))
        with self.cut(island):
            for name in island:
                self.local.duplicate(name)
            time.sleep(4 * SPELL_S)
        self.record.write("given up", before=now_ms())
        self.demand("F2", "the old processes stop", lambda: not any(is_running(self.local.nodes[name]["pid"]) for name in island), 2 * RESUME_S)
        self.local.forget(island)
        self.demand_service("after the cut", 2 * RESUME_S)
        self.in_doubt = 0, now_ms()
        return "start twins of " + " ".join(island)

    def groups_with_two_of(self, names: list[str]) -> set[int]:
        """Only these can lose both copies of a second with those stations' disks."""
        return {group["group"] for group in self.local.cluster.groups(self.random) if sum(f"station-{member}" in names for member in group["members"]) >= 2}

    def cut_off_half(self):
        """Two members are cut off, and more are killed, up to half of the city. A spare is started."""
        island = self.group()[:2]
        dead = self.random.sample([name for name in self.local.named("station") if name not in island], max(0, len(self.local.named("station")) // 2 - 2))
        for name in dead:
            self.operate("drain", "--wait", name)
        self.move(island)
        self.local.kill(dead)
        with self.cut(island):
            self.local.duplicate(island[0], new_id="99")
            time.sleep(4 * SPELL_S)
            time.sleep(SPELL_S)
        self.local.restart(dead)
        return "cut off " + " ".join(island) + ", and kill " + " ".join(dead)

    def frozen(self):
        """One node of each role freezes, one after another, and none wakes until the end."""
        names = [self.random.choice(self.local.named(role)) for role in ("merger", "station", "gateway")] + [self.local.leader()]
        for name in self.random.sample(names, len(names)):
            self.local.send([name], signal.SIGSTOP)
            self.demand_unbroken(f"since {name} froze", 2 * SPELL_S)
        self.demand_unbroken("with all four frozen", 3 * SPELL_S)
        self.local.send(names, signal.SIGCONT)
        self.demand_unbroken("since they woke", 2 * SPELL_S)
        return "freeze " + " ".join(names)

    def unreachable_merger(self):
        """The stations cannot connect to one merger, though it can connect to them. Its partner then dies, and the cut heals."""
        island, (cut_off, partner, *_) = self.local.named("station"), self.local.named("merger")
        self.move(island)
        with self.cut(island, [cut_off]):
            self.demand_unbroken(f"while {cut_off} cannot be reached", 3 * SPELL_S)
            self.local.kill([partner])
            time.sleep(SPELL_S)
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
        time.sleep(SPELL_S)
        self.record.write("overload", span=[start + 3000, now_ms() - 2000])
        self.pause(self.random.sample(stations, 1))
        self.outage(self.random.sample(stations, 1))
        time.sleep(SPELL_S / 2)
        self.senders.rate //= 15
        self.record.write("given up", before=now_ms())

        def is_whole(answer):
            """These senders resend all that was shed, which is then late. Where those outnumber the live readings, they lower observed as documented."""
            return answer["observed"] == 1 or answer["observed"] >= least_observed(answer) and answer["start_ms"] not in self.senders.shed_seconds

        self.demand_service("after the overload", RESUME_S, is_whole)
        return "overload every uplink"

    def flood(self):
        """All stations share one core, and get far more JSON than it can decode, from senders that never back off."""
        core = str(max(os.sched_getaffinity(0)))
        for name in self.local.named("station"):
            self.local.kill([name])
            self.local.nodes[name]["argv"][:0] = ["taskset", "-c", core]
            self.local.restart([name])
            self.local.await_health()
        time.sleep(SPELL_S / 2)
        with Flood(self.senders).running(threads=200):
            time.sleep(2 * SPELL_S)
        self.demand_service("after the flood", RESUME_S)
        self.demand_unbroken("after the flood", SPELL_S + 3)
        return "flood the stations with JSON"

    def stale_stamps(self):
        """A drained station, which has no peer to confirm its clock, is sent readings of very many seconds that are long past."""
        name = self.random.choice(self.local.named("station"))
        self.operate("drain", "--wait", name)
        time.sleep(SPELL_S)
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

    def forgetful_members(self):
        """Routers have asked the other members to say when they lead. Those restart and forget it, and then the leader freezes."""
        for _ in range(3):
            leader, *others = (f"station-{member}" for member in self.random.choice(self.local.cluster.groups(self.random))["members"])
            self.local.send([leader], signal.SIGSTOP)
            time.sleep(0.4)
            self.local.send([leader], signal.SIGCONT)
            for name in others:
                self.outage([name], most=0)
                self.local.await_health()
            time.sleep(6)
            self.local.send([leader], signal.SIGSTOP)
            self.demand_unbroken(f"since {leader} froze", SPELL_S)
            self.local.send([leader], signal.SIGCONT)
            time.sleep(SPELL_S)
        return "restart two members, and freeze their writer"

    def empty_after_a_close(self):
        """A group's epoch is closed without one member. Then all restart before the coordinators, one member empty."""
        away, restarted, empty = self.group()
        self.local.kill([away])
        self.outage([restarted], most=0)
        self.demand_service(f"without {away}", RESUME_S)
        self.local.restart([away])
        self.local.await_health()
        self.await_settlement()
        time.sleep(SPELL_S / 2)
        self.local.kill(self.local.nodes)
        self.spoil_disk(empty, "empty")
        self.blackout(self.local.named("coordinator"))
        self.demand_unbroken("after the restart", 2 * SPELL_S)
        return f"restart before the coordinators, with {empty} empty"

    def emptied_group(self):
        """All restart without coordinators, and a whole group is empty. Its readings are lost, so the past must be incomplete and never wrong."""
        members, coordinators = self.group(), self.local.named("coordinator")
        time.sleep(SPELL_S + 3)
        self.local.kill(self.local.nodes)
        for name in members:
            self.spoil_disk(name, "empty")
        self.local.restart([name for name in self.local.nodes if name not in coordinators])
        time.sleep(3 * SPELL_S)
        self.local.restart(coordinators)
        self.demand_service("from a new epoch", 2 * RESUME_S)
        self.record.write("given up", before=now_ms())
        self.in_doubt = 0, now_ms()
        return "restart without coordinators, and empty " + " ".join(members)

    def careless_operator(self):
        """Nodes are cut off, frozen or killed, and somebody keeps trying the runbook's commands on any node."""
        start, stations = now_ms(), self.local.named("station")
        island = self.random.sample(stations, self.random.randint(2, len(stations) // 2 + 1)) + self.random.sample(self.local.named("coordinator"), 1)
        self.move(island)
        for _ in range(4):
            names = self.many()
            with self.cut(island) if self.random.random() < 0.7 else nullcontext():
                self.local.send(names, self.random.choice((signal.SIGSTOP, signal.SIGKILL, signal.SIGCONT)))
                self.try_commands(self.random.randint(5, 3 * SPELL_S))
                self.local.send(names, signal.SIGCONT)
                self.local.restart([name for name in names if not is_running(self.local.nodes[name]["pid"])])
                self.try_commands(2 * SPELL_S)
            self.try_commands(SPELL_S)
        for name in self.local.nodes:
            self.local.cluster.insist(self.random, "DELETE", f"/v1/nodes/{name}/drain")
        self.demand_service("after the commands", 4 * RESUME_S)
        self.record.write("given up", before=now_ms())
        self.in_doubt = start - 3000, now_ms()
        return "run any command at any time"

    def try_commands(self, seconds):
        deadline, nodes = time.monotonic() + seconds, self.local.named("station") + self.local.named("merger")
        while time.monotonic() < deadline:
            name = self.random.choice(nodes)
            words = self.random.choice((["drain", name], ["drain", "--undo", name], ["forget", name]))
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

    def operate(self, *words, timeout=None):
        said = subprocess.run([self.local.program, *words, "--dir", self.local.manifest_path.parent], capture_output=True, text=True, timeout=timeout)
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
                                          "cut_off_two", "cut_beside_a_twin", "cut_beside_idle_twins", "cut_beside_forgotten_stations",
                                          "twins_of_a_group", "cut_off_half", "frozen", "unreachable_merger", "overload", "flood",
                                          "stale_stamps", "stutter", "forgetful_members", "empty_after_a_close", "emptied_group", "careless_operator",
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
    city = Town(options.seed).city_file(options.stations) | ({"autonomy_s": 4 * SPELL_S} if options.fault == "twins_of_a_group" else {})
    with Local(options.program or build(folder), folder, city) as local:
        recorder, faults = Recorder(local.cluster, record, options.seed, options.rate), Aimed(local, record, options.seed)
        recorder.start(changes=False)
        time.sleep(CALM_S)
        start, faults.in_doubt, faults.recorder, faults.senders = now_ms(), None, recorder, recorder.senders
        what = getattr(faults, options.fault)()
        local.await_health()
        record.write("fault", what=what, single=False, groups=faults.lost_groups, **{"from": start}, **({"in_doubt": faults.in_doubt} if faults.in_doubt else {}))
        time.sleep(RECOVERY_MS / 1000 + CALM_S)
        recorder.finish(faults.in_doubt)
    check = Check(read(folder / "record.jsonl")).run()
    check.report()
    if not check.broken:
        shutil.rmtree(folder)
    return 1 if check.broken else 0


if __name__ == "__main__":
    sys.exit(main())
