"""Faults that an outsider can cause on one machine.

Each is undone, and every node is healthy again, before the next begins. So no group ever has two bad disks at once,
which is the documented limit.
"""

import shutil
import signal
import time
from pathlib import Path
from random import Random

from local import wait_for
from wire import now_ms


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
                       (self.kill_many, self.pause_many, self.kill_a_role, self.spoil_among_many, self.flap, self.kill_everything))
            self.cause(self.random.choice(choices), single)
            self.linger(0, 3)
        self.cause(self.drain, single=True)
        self.cause(self.stay_away, single=False)
        self.cause(self.empty_each_in_turn, single=False)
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
