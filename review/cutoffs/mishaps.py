"""Faults that are aimed at what late_s and the archive keep. All of them heal."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from random import Random

from cutoffs.machines import Machines, Node
from cutoffs.readers import Readers
from cutoffs.record import BIN_MS
from cutoffs.replay import replay
from cutoffs.senders import Senders
from wire import now_ms

FAULTS: dict[str, Callable] = {}


def fault(method: Callable) -> Callable:
    FAULTS[method.__name__] = method
    return method


class Mishaps:
    def __init__(self, machines: Machines, senders: Senders, readers: Readers, seed: int, to_add: list[int]) -> None:
        self.machines, self.senders, self.readers, self.random, self.to_add = machines, senders, readers, Random(seed), to_add

    def call(self, method: str, path: str, body: dict | None = None) -> dict:
        return self.machines.api.insist(Random(), method, path, body)[0].body

    def linger(self, least: float, most: float) -> None:
        time.sleep(self.random.uniform(least, most))

    def demand(self, promise: str, seconds: float, complaint: Callable[[], object]) -> bool:
        deadline = time.monotonic() + seconds
        while (wrong := complaint()) and time.monotonic() < deadline:
            time.sleep(0.3)
        self.readers.record.demands.append((promise, not wrong, now_ms(), str(wrong)))
        return not wrong

    def recover(self) -> bool:
        """A disk counts as bad until its station is healthy, and no second is in doubt."""
        def in_repair() -> list[dict]:
            groups = self.call("GET", "/v1/status")["groups"] or ()
            return [group for group in groups if group.get("repair") and "given up" not in group["repair"] and not self.readers.record.lossy]

        return self.demand("F1", 90, lambda: self.machines.unhealthy() or in_repair())

    def catches_up(self, node: Node) -> bool:
        return self.demand("F1", 90, lambda: self.machines.unhealthy(node))

    def group(self) -> list[Node]:
        """The members of a group, its writer first. In a surge it is mostly the hot one."""
        while not (groups := [group for group in self.call("GET", "/v1/status")["groups"] or () if len(group["members"]) >= 3]):
            time.sleep(0.3)
        group = groups[0] if self.senders.surge and self.random.random() < 0.7 else self.random.choice([group for group in groups if group.get("shards")] or groups)
        members = [self.machines.station(number) for number in self.random.sample(group["members"], 3)]
        self.machines.note("aim at", group, "with", len(self.call("GET", "/v1/plan").get("cells") or ()), "cells lent")
        return sorted(members, key=lambda node: node.name != group.get("leader"))

    def away(self, *nodes: Node) -> AbstractContextManager:
        return self.random.choice([self.machines.down, self.machines.paused, self.machines.cut])(*nodes)

    @contextmanager
    def surge(self) -> Iterator[None]:
        self.senders.surge = 4000
        self.linger(8, 12)
        yield
        self.senders.surge = 0

    @contextmanager
    def overload(self) -> Iterator[None]:
        """A flood at the hot spot, while all stations share one core with programs that never rest."""
        cores, stations = os.sched_getaffinity(0), self.machines.named("station")
        hogs = [subprocess.Popen(["nice", "-n", "-5", "taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"]) for _ in range(4)]

        def confine(to: set[int]) -> None:
            for node in stations:
                subprocess.run(["taskset", "-apc", ",".join(map(str, to)), str(node.process.pid)], capture_output=True)

        confine({max(cores)})
        self.senders.surge = 150_000
        self.linger(10, 14)
        yield
        self.senders.surge = 0
        for hog in hogs:
            hog.kill()
            hog.wait()
        confine(cores)

    @contextmanager
    def go_sender(self) -> Iterator[None]:
        with replay(self.machines, self.senders):
            self.linger(8, 10)
            yield

    @contextmanager
    def no_store(self) -> Iterator[None]:
        """Only the stations keep what the archive lacks, for longer than the shorter retention. The mergers then lose what they held for it."""
        hidden = self.machines.store.rename(self.machines.folder / "hidden")
        self.machines.store.touch()
        self.linger(100, 130)
        yield
        with self.machines.down(*self.machines.named("merger")):
            self.machines.store.unlink()
            hidden.rename(self.machines.store)

    @fault
    def switches(self) -> None:
        for _ in range(5):
            with self.away(self.group()[self.random.choice([0, 0, 1])]):
                self.linger(0.3, self.random.choice([1, 6]))
            self.linger(0.2, 3)

    @fault
    def lagging_hand_overs(self) -> None:
        """The old epoch stalls before its last seconds, while the new one begins."""
        self.senders.hasty = True
        for _ in range(6):
            writer, *others = self.group()
            self.call("PUT", f"/v1/nodes/{writer.name}/drain")
            self.linger(0.8, 3)
            with self.machines.cut(writer, others=others), self.machines.cut(others[0], others=others):
                self.linger(3, 5)
            self.call("DELETE", f"/v1/nodes/{writer.name}/drain")
            self.linger(4, 6)
        self.senders.hasty = False

    @fault
    def close(self) -> None:
        with self.away(*self.random.sample(self.group(), 2)):
            self.linger(3, 35)

    @fault
    def close_with_a_bad_disk(self) -> None:
        absent, spoilt, _ = self.random.sample(self.group(), 3)
        copy = self.machines.copy(spoilt)
        self.linger(1, 6)
        with self.away(absent):
            self.linger(0, 2)
            with self.machines.down(spoilt):
                self.machines.replace_disk(spoilt, self.random.choice([copy, None]))
            self.linger(5, 25)

    @fault
    def stale_member(self) -> None:
        """Two members save what the third lacks. One of them then forgets, and the other is away."""
        stale, spoilt, absent = self.random.sample(self.group(), 3)
        copy = self.machines.copy(spoilt)
        with self.machines.cut(stale):
            self.linger(2, 9)
            self.machines.kill(spoilt, absent)
        self.machines.replace_disk(spoilt, self.random.choice([copy, None]))
        self.machines.start(spoilt)
        self.linger(5, 22)
        self.machines.start(absent)

    @fault
    def power_cut(self) -> None:
        group = self.group()
        copy = self.machines.copy(group[0])
        self.linger(1, 5)
        with self.machines.down(*self.random.choice([group, self.machines.named("station"), self.machines.named()])):
            if self.random.random() < 0.6:
                self.machines.replace_disk(group[0], self.random.choice([copy, None]))
            self.linger(0, self.random.choice([2, 25]))

    @fault
    def blackout(self) -> None:
        with self.machines.down(*self.machines.named()):
            self.linger(0, 8)

    @fault
    def power_cuts_in_a_row(self) -> None:
        for _ in range(3):
            with self.machines.down(*self.machines.named("station")):
                self.linger(0, 2)
            self.linger(0.5, 8)

    @fault
    def emptied_in_turn(self) -> None:
        for node in self.group():
            with self.machines.down(node):
                self.machines.replace_disk(node, None)
            if not self.catches_up(node):
                return

    @fault
    def damaged_in_turn(self) -> None:
        for node in self.group():
            self.machines.kill(node, damage=self.random.choice(["torn", "flipped", "lacking"]))
            self.machines.start(node)
            if not self.catches_up(node):
                return

    @fault
    def old_in_turn(self) -> None:
        copies = {node: self.machines.copy(node) for node in self.group()}
        self.linger(4, 10)
        for node, copy in copies.items():
            with self.machines.down(node):
                self.machines.replace_disk(node, copy)
            if not self.catches_up(node):
                return

    @fault
    def lost_disks(self) -> None:
        """Beyond one bad disk, readings may be lost, but no answer may be wrong."""
        stale, *others = self.random.sample(self.group(), 3)
        copies = {node: self.machines.copy(node) for node in others + self.random.choice([[], [stale]])}
        self.readers.record.lossy = True
        with self.machines.cut(stale), self.machines.down(*self.machines.named("merger")[:self.random.choice([0, 4])]):
            self.linger(1, 7)
            self.machines.kill(*copies)
        for node, copy in copies.items():
            (copy / "logs" / "restored").touch()
            self.machines.replace_disk(node, self.random.choice([copy, None]))
        self.machines.start(*copies)

    @fault
    def long_stop(self) -> None:
        """It outlasts late_s, the resend horizon and the shorter retention."""
        stopped, role = self.random.choice([self.machines.down, self.machines.paused]), self.random.choice(["station", ""])
        with stopped(*self.machines.named(role)):
            self.machines.api.all_stopped = not role
            self.linger(130, 170)
            self.machines.api.all_stopped = False

    @fault
    def copied_machine(self) -> None:
        original, partner, _ = self.group()
        twin = self.machines.add(original.name)
        twin.program = original.program
        self.machines.replace_disk(twin, self.machines.copy(original))
        original.superseded = True
        with self.machines.cut(*self.random.choice([[original], [original, partner]])):
            self.linger(0, 3)
            self.machines.start(twin)
            self.linger(8, 25)
        self.demand("F2", 30, lambda: original.process.poll() is None and f"{original} still runs")
        self.machines.kill(original)
        self.machines.retire(original)

    @fault
    def wrong_clocks(self) -> None:
        group = self.group()
        wrong = group[:self.random.choice([1, 2, 3])]
        self.machines.set_clocks(self.random.choice([-3600, -3, 3, 3600] if len(wrong) == 1 else [-40, -8, -3, 3, 12]), *wrong)
        self.linger(4, 8)
        with self.away(self.random.choice(group)):
            self.linger(1, 5)
        self.linger(2, 4)
        self.machines.set_clocks(0, *wrong)

    @fault
    def wrong_clock_in_the_centre(self) -> None:
        wrong = [self.random.choice(self.machines.named(role)) for role in ("merger", "gateway")]
        for seconds in self.random.choice([40, 3600]), self.random.choice([-40, -3600]), 0:
            self.machines.set_clocks(seconds, *wrong)
            self.linger(5, 8)

    @fault
    def drain(self) -> None:
        node = self.group()[0]
        self.call("PUT", f"/v1/nodes/{node.name}/drain")
        if self.demand("F1", 120, lambda: [n for n in self.call("GET", "/v1/status")["nodes"] if n["name"] == node.name and not n.get("drained")]):
            with self.machines.down(node):
                self.machines.replace_disk(node, None)
        self.call("DELETE", f"/v1/nodes/{node.name}/drain")

    @fault
    def late_raised(self) -> None:
        if not self.to_add:
            return
        grace, group = self.to_add.pop(), self.group()
        with self.away(*self.random.choice([group[:1], group[:2], group, self.machines.named("merger")[:1] + self.machines.named("gateway")[:1]])):
            self.linger(0, 2)
            self.machines.note("late", self.call("POST", "/v1/late", {"late_s": (grace - self.readers.record.first_ms) // 1000}))
            self.readers.register(grace)
            with self.away(*self.machines.named("coordinator")[:self.random.choice([1, 3])]):
                self.linger(2, 18)
        self.readers.register(grace)
        self.demand("F1", 90, self.note_graces)

    def note_graces(self) -> str:
        """Records from when the present late_s holds, before another raise hides that."""
        graces, record = self.call("GET", "/v1/graces")["graces"], self.readers.record
        record.graces = list({grace["grace_ms"]: grace for grace in record.graces + graces}.values())
        return "" if "from_ms" in graces[-1] else f"not taken up: {graces}"

    @fault
    def no_mergers(self) -> None:
        with self.away(*self.machines.named("merger")):
            self.linger(2, 25)
        self.linger(0.5, 4)
        with self.machines.down(*self.machines.named("merger")), self.away(self.group()[0]):
            self.linger(0, 6)

    @fault
    def mergers_in_turn(self) -> None:
        """Each fills its windows from a partner that has only just filled its own, or is still at it. The second time, some seconds are in doubt."""
        for absent in [], self.random.sample(self.group(), 2):
            with self.machines.down(*absent):
                for merger in self.machines.named("merger"):
                    with self.machines.down(merger):
                        self.linger(0, self.random.choice([0.2, 7]))
                    self.linger(0.3, self.random.choice([2, 8]))

    @fault
    def leaders_die(self) -> None:
        """Queries are changed in bulk all the while."""
        self.readers.hurried = True
        for _ in range(3):
            self.linger(3, 4)
            leader = self.call("GET", "/v1/status").get("leader")
            for node in [node for node in self.machines.named("coordinator") if node.name == leader]:
                with self.away(node):
                    self.linger(0.5, 6)
                self.catches_up(node)
        self.readers.hurried = False

    @fault
    def no_coordinators(self) -> None:
        writer = self.group()[0]
        with self.away(*self.machines.named("coordinator")), self.away(writer):
            self.linger(10, 25)

    @fault
    def backfill(self) -> None:
        for _ in range(2):
            self.readers.register(self.senders.graces[0], backfill_from_ms=self.readers.record.began // BIN_MS * BIN_MS)
            with self.machines.down(self.random.choice(self.machines.named("gateway"))):
                self.linger(0, 3)

    @fault
    def stutter(self) -> None:
        nodes = self.machines.named("station", "merger")
        for _ in range(20):
            with self.machines.paused(self.random.choice(nodes)), self.machines.cut(self.random.choice(nodes), others=self.random.sample(nodes, 3)):
                self.linger(0.1, 1.5)
