"""Faults that an outsider can cause on one machine.

Each is undone, and every node is healthy again, before the next begins. So no group ever has two bad disks at once,
which is the documented limit. Only `lose_for_good`, which comes last, is never undone.
"""

import json
import shutil
import signal
import time
from pathlib import Path
from random import Random

from local import is_running, wait_for
from wire import now_ms

RESUME_S = 15  # until a group that has two running members saves readings again


class Faults:
    def __init__(self, local, record, seed):
        self.local, self.record, self.random = local, record, Random(f"faults {seed}")
        self.old_disks = local.folder / "old-disks"

    def run(self, count):
        """Begins with the faults of one node, which should cost no window, goes on to mix them with worse, and always ends alike."""
        for name in self.local.nodes:
            self.copy_disk(name)
        for number in range(count):
            single = number < count / 3 or self.random.random() < 0.3
            choices = ((self.kill_one, self.pause_one, self.spoil_one, self.spoil_one) if single else
                       (self.kill_many, self.pause_many, self.kill_a_role, self.spoil_among_many, self.flap, self.kill_everything,
                        self.duplicate, self.dead_and_restart, self.restart_without, self.starve))
            self.cause(self.random.choice(choices), single)
            self.linger(0, 3)
        for fault in (self.duplicate, self.dead_and_restart, self.restart_without, self.starve):
            self.cause(fault, single=False)
            self.linger(0, 3)
        self.cause(self.drain, single=True)
        self.cause(self.stay_away, single=False)
        self.cause(self.empty_each_in_turn, single=False)
        self.cause(self.mergers_in_turn, single=False)
        self.cause(self.forget_recent_frames, single=False)

    def cause(self, fault, single):
        start = now_ms()
        what = fault()
        self.local.await_health()
        self.record.write("fault", what=what, single=single, **{"from": start})

    def linger(self, least=0.2, most=7):
        time.sleep(self.random.uniform(least, most))

    def one(self):
        role = self.random.choice(("station", "station", "station", "merger", "gateway", "coordinator", "leader"))
        if role == "leader":
            return self.local.leader() or self.one()
        return self.random.choice(self.local.named(role))

    def many(self):
        return self.random.sample(sorted(self.local.nodes), self.random.randint(3, len(self.local.nodes) // 2))

    def outage(self, names, most=7):
        self.local.kill(names, self.random.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)))
        self.linger(0, most)
        self.local.restart(names)
        return "kill " + " ".join(names)

    def pause(self, names):
        self.local.send(names, signal.SIGSTOP)
        self.linger(most=10)
        self.local.send(names, signal.SIGCONT)
        return "pause " + " ".join(names)

    def kill_one(self):
        return self.outage([self.one()])

    def kill_many(self):
        return self.outage(self.many(), most=10)

    def kill_a_role(self):
        return self.outage(self.local.named(self.random.choice(("station", "merger", "gateway", "coordinator"))), most=12)

    def pause_one(self):
        return self.pause([self.one()])

    def pause_many(self):
        return self.pause(self.many())

    def flap(self):
        """Kills nodes again while they, or their fellows, are still recovering."""
        names = self.many()
        for _ in range(12):
            self.outage(self.random.sample(names, 2), most=0.2)
            self.linger(0, 0.5)
        return "flap " + " ".join(names)

    def spoil_one(self):
        name = self.one()
        self.local.kill([name])
        what = self.spoil_disk(name)
        self.linger(0, 3)
        self.local.restart([name])
        return what

    def spoil_among_many(self):
        """Some nodes fall behind, paused. Another then returns with a bad disk, and could form a majority with them."""
        victim = self.one()
        laggards = [name for name in self.many() if name != victim]
        self.local.send(laggards, signal.SIGSTOP)
        self.linger(1, 3)
        others = [name for name in self.many() if name not in laggards and name != victim]
        self.local.kill([victim] + others)
        what = self.spoil_disk(victim)
        self.local.restart([victim])
        self.local.send(laggards, signal.SIGCONT)
        self.linger(2, 5)
        self.local.restart(others)
        return f"{what}, with {len(laggards)} paused and {len(others)} killed"

    def kill_everything(self):
        victim = self.one()
        self.local.kill_everything()
        what = self.spoil_disk(victim)
        self.linger(0, 4)
        self.local.up()
        return "kill everything, " + what

    def demand(self, promise, what, condition, seconds, known_bug: str | None = None):
        """A demand that names a file of journal/bugs is expected to fail. The check counts it apart."""
        start = now_ms()
        try:
            wait_for(condition, seconds, what)
            kept = True
        except TimeoutError:
            kept = False
        self.record.write("demand", promise=promise, what=what, kept=kept, took=now_ms() - start, known_bug=known_bug)

    def demand_service(self, what, seconds, is_whole=lambda answer: answer["observed"] == 1):
        """A second that begins from now on must have its readings saved, and be answered in full, for the whole city."""
        since, cluster = now_ms(), self.local.cluster

        def is_served():
            reply = cluster.call("GET", self.random.choice(cluster.gateways) + "/v1/queries/census/latest")
            return reply.status == 200 and reply.body["status"] == "ok" and reply.body["start_ms"] > since and is_whole(reply.body)

        self.demand("F1", "service " + what, is_served, seconds)

    def demand_lookup(self, time_ms, but=(), known_bug: str | None = None):
        """A second that was sealed before the fault is not in doubt, so every group that has a log of it must know that a new reading of it is late."""
        cluster, stations = self.local.cluster, json.loads(self.local.city_path.read_text())["stations"]
        readings = [(0, time_ms, round(station["lon"] * 1e7), round(station["lat"] * 1e7), 1000) for station in stations if station["id"] not in but]
        self.demand("R2", f"a lookup of {time_ms}",
                    lambda: set(cluster.post_readings(self.random.choice(cluster.stations), readings, 1)) == {"late"}, 8, known_bug)

    def duplicate(self):
        """A node is given up while it is only paused. It wakes beside its replacement, which later gives way to it in turn."""
        name = self.random.choice(self.local.named(self.random.choice(("station", "station", "merger", "gateway"))))
        self.local.send([name], signal.SIGSTOP)
        twin = self.local.duplicate(name)
        wait_for(lambda: self.local.is_healthy(twin), 60, f"the start of {twin}")
        self.linger(0, 3)
        self.local.send([name], signal.SIGCONT)
        self.demand("F2", f"the old {name} stops", lambda: not is_running(self.local.nodes[name]["pid"]), 15)
        self.local.kill([name])
        self.local.restart([name])
        self.demand("F2", f"{twin} stops", lambda: not is_running(self.local.nodes[twin]["pid"]), 15)
        self.local.forget([twin])
        return "duplicate " + name

    def groups_kept_by(self, *names: str) -> list[int]:
        """The groups whose only two logs these stations may have. The status names the writer, but not its backup."""
        return [group["group"] for group in self.local.cluster.groups(Random())
                if group.get("leader", names[0]) in names and {f"station-{member}" for member in group["members"]} >= set(names)]

    def group(self):
        members = [f"station-{member}" for member in self.random.choice(self.local.cluster.groups(self.random))["members"]]
        return self.random.sample(members, len(members))

    def dead_and_restart(self):
        """One member is dead or paused, and another returns with a bad disk. The first comes back once the others have gone on."""
        away, victim, *_ = self.group()
        is_paused, sealed = self.random.random() < 0.5, now_ms() - 3000
        without_logs = self.groups_kept_by(away, victim)
        self.local.send([away], signal.SIGSTOP if is_paused else signal.SIGKILL)
        self.linger(0, 3)
        self.local.kill([victim])
        what = self.spoil_disk(victim)
        self.local.restart([victim])
        self.demand_service(f"without {away}", RESUME_S)
        self.demand_lookup(sealed, but=without_logs)
        if without_logs:
            self.demand_lookup(sealed, known_bug="only-the-pair-can-settle-a-resend")
        self.linger(0, 4)
        if is_paused:
            self.local.send([away], signal.SIGCONT)
        else:
            self.local.restart([away])
        self.await_settlement()
        self.demand_lookup(sealed)
        return f"{what} while {away} is {'paused' if is_paused else 'dead'}"

    def await_settlement(self):
        """A bad disk counts until the seconds in doubt are settled, whatever /healthz says."""
        def is_settled():
            status, _ = self.local.cluster.insist(self.random, "GET", "/v1/status")
            return status.body["groups"] and not any(group.get("repair") for group in status.body["groups"])

        self.demand("F1", "the seconds in doubt are settled", is_settled, 60)

    def restart_without(self):
        """Everything is killed. All coordinators, or one, or one and a station, come back late."""
        coordinators, station = self.local.named("coordinator"), self.random.choice(self.local.named("station"))
        coordinator = self.random.choice(coordinators)
        away = self.random.choice((coordinators, [coordinator], [coordinator, station]))
        self.blackout(away)
        self.linger(0, 4)
        self.local.restart([name for name in away if name not in coordinators])
        self.await_settlement()
        return "restart without " + " ".join(away)

    def blackout(self, away, lost=False):
        """Nothing may serve until the coordinators among those that are away are started, which is on empty disks if those are lost."""
        self.local.kill(self.local.nodes)
        start = now_ms()
        self.linger(0, 6)
        self.record.write("outage", **{"from": start})
        self.local.restart([name for name in self.local.nodes if name not in away])
        late = [name for name in away if name in self.local.named("coordinator")]
        time.sleep(RESUME_S)
        others = [name for name in self.local.nodes if name not in away]
        self.demand("F1", "nodes wait for " + " ".join(late), lambda: not any(map(self.local.is_healthy, others)), 1)
        for name in late if lost else ():
            self.spoil_disk(name, "empty")
        self.local.restart(late)
        self.demand_service("without " + " ".join(away), 2 * RESUME_S)  # the coordinators, or the wait for them, come first

    def starve(self):
        """The mergers run for a while with so little memory that they keep suspending queries and resuming them."""
        mergers, limit = self.local.named("merger"), self.random.randint(20, 60)
        self.local.kill(mergers)
        self.local.restart(mergers, ["--memory-mb", str(limit)])
        self.linger(20, 25)
        self.outage(mergers, most=0)
        return f"starve the mergers to {limit} MB"

    def lose_for_good(self):
        """Everything restarts but a station and a merger, which never return, and a coordinator's disk is lost. Returns the span that is in doubt."""
        start = now_ms()
        away = [self.random.choice(self.local.named(role)) for role in ("station", "coordinator", "merger")]
        self.blackout(away, lost=True)
        self.local.forget(away[::2])
        in_doubt = start - 3000, now_ms()
        self.record.write("fault", what="lose for good " + " ".join(away), single=False, in_doubt=in_doubt, **{"from": start})
        return in_doubt

    def drain(self):
        """A drained station is said to hold nothing that is needed, so its disk is thrown away before it gets work again."""
        name, cluster = self.random.choice(self.local.named("station")), self.local.cluster

        def is_drained():
            status, _ = cluster.insist(self.random, "GET", "/v1/status")
            return any(node["name"] == name and node.get("drained") for node in status.body["nodes"])

        assert cluster.insist(self.random, "PUT", f"/v1/nodes/{name}/drain")[0].status == 204
        wait_for(is_drained, 120, f"the draining of {name}")
        self.local.kill([name])
        self.spoil_disk(name, "empty")
        self.linger(2, 4)
        self.local.restart([name])
        assert cluster.insist(self.random, "DELETE", f"/v1/nodes/{name}/drain")[0].status == 204
        return "drain and empty " + name

    def stay_away(self):
        """Long enough to be replaced in its groups, and then back with the disk from the very beginning."""
        name = self.random.choice(self.local.named("station"))
        self.local.kill([name])
        self.linger(30, 40)
        what = self.spoil_disk(name, "roll back")
        self.local.restart([name])
        return what + " after a long absence"

    def empty_each_in_turn(self):
        """As an operator would who replaces every disk, and trusts /healthz to say when to go on."""
        for name in self.local.named("station") + self.local.named("coordinator"):
            self.local.kill([name])
            self.spoil_disk(name, "empty")
            self.local.restart([name])
            self.local.await_health()
        return "empty every station and coordinator in turn"

    def mergers_in_turn(self) -> str:
        """Each fills its windows from a partner that has only just filled its own, or is still at it."""
        for name in self.local.named("merger") * 2:
            self.outage([name], most=self.random.choice((0.2, 7)))
            self.linger(0.3, self.random.choice((2, 8)))
        self.linger(20, 30)
        return "kill every merger in turn, twice"

    def forget_recent_frames(self):
        """After this, whatever is counted has come from the stations' disks."""
        return self.outage(self.local.named("merger"), most=0)

    def copy_disk(self, name):
        self.local.send([name], signal.SIGSTOP)
        shutil.copytree(self.local.nodes[name]["data_dir"], self.old_disks / name)
        self.local.send([name], signal.SIGCONT)

    def spoil_disk(self, name, how=None):
        disk = Path(self.local.nodes[name]["data_dir"])
        files = sorted(path for path in disk.rglob("*") if path.is_file() and path.stat().st_size)
        how = how or self.random.choice(("empty", "roll back", "flip bits of", "truncate files of", "remove files of"))
        if how in ("empty", "roll back"):
            shutil.rmtree(disk)
            disk.mkdir()
            if how == "roll back":
                shutil.copytree(self.old_disks / name, disk, dirs_exist_ok=True)
            return f"{how} {name}"
        damage = Random(self.random.random())
        for path in damage.sample(files, (len(files) + 1) // 2):
            data = bytearray(path.read_bytes())
            used = len(data.rstrip(b"\0")) or 1  # files may be written ahead with zeros
            if how == "remove files of":
                path.unlink()
            elif how == "truncate files of":
                path.write_bytes(data[:damage.randrange(used)])
            else:
                data[damage.randrange(used)] ^= 1 << damage.randrange(8)
                path.write_bytes(data)
        return f"{how} {name}"
