"""An operator's work: upgrades, growing and shrinking, new maps, and machines that will not return."""

import json
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from cutoffs.machines import Node
from cutoffs.mishaps import Mishaps, fault
from cutoffs.roads import Map
from wire import now_ms

SEAMLESS: set[str] = set()


def seamless(method: Callable) -> Callable:
    """Registers a fault that may cost no window its numbers."""
    SEAMLESS.add(method.__name__)
    return fault(method)


class Operations(Mishaps):
    def note(self, promise: str, kept: bool, what: object) -> None:
        self.readers.record.demands.append((promise, kept, now_ms(), str(what)))

    def must(self, promise: str, *words: object) -> None:
        self.note(promise, *self.machines.command(*words))

    def roll(self, program: Path, nodes: list[Node], between: Callable[[], None] = lambda: None) -> None:
        for node in self.random.sample(nodes, len(nodes)):
            self.machines.stop(node)
            node.program = program
            self.machines.start(node)
            self.catches_up(node)
            between()

    def finalize(self) -> tuple[bool, str]:
        self.demand("F1", 30, lambda: not self.call("GET", "/v1/status").get("leader"))
        return self.machines.command("upgrade", "finalize")

    def refuses_to_run(self, node: Node, old: Path, new: Path, may_wait: bool = False) -> None:
        """Starts a node that is down with the old program, and then with the new. One that has missed the finalizing may wait to be admitted."""
        node.program = old
        self.machines.start(node)
        try:
            self.note("P3", node.process.wait(45) != 0, f"{node} ended without an error")
        except subprocess.TimeoutExpired:
            waits = self.machines.unhealthy(node)
            self.note("P3", may_wait and bool(waits), f"{node} runs with the old program: {waits}")
            self.machines.kill(node)
        node.program = new
        self.machines.start(node)
        self.catches_up(node)

    def forward_back_and_forward(self, between: Callable[[], None]) -> tuple[Path, Path]:
        old, nodes = self.machines.program, self.machines.named()
        new, last = old.parent / "next" / "gridline", self.random.choice(nodes)
        self.roll(new, nodes, between)
        self.roll(old, nodes, between)
        self.roll(new, [node for node in nodes if node is not last], between)
        done, said = self.finalize()
        self.note("P2", not done and last.name in said, said)
        self.roll(new, [last])
        self.machines.program = new
        return old, new

    @seamless
    def upgrade(self) -> None:
        old, new = self.forward_back_and_forward(lambda: None)
        self.note("P1", *self.finalize())
        self.linger(15, 20)
        for role in "station", "merger", "gateway", "coordinator":
            self.recover()
            self.machines.stop(node := self.random.choice(self.machines.named(role)))
            self.refuses_to_run(node, old, new)

    @fault
    def upgrade_with_faults(self) -> None:
        """Faults strike the mixed cluster, and the finalizing. Nodes that missed it then start with the old program."""
        def sometimes_a_fault() -> None:
            if self.random.random() < 0.12:
                self.random.choice([self.switches, self.blackout, self.stale_member, self.no_mergers])()
                self.recover()

        old, new = self.forward_back_and_forward(sometimes_a_fault)
        self.recover()
        absent = [self.random.choice(self.machines.named(role)) for role in ("station", "merger", "gateway")]
        self.machines.kill(*absent)
        self.note("P1", *self.finalize())
        self.linger(0, 2.5)
        with self.machines.down(*(node for node in self.machines.named() if node not in absent)):
            self.linger(0, 2)
        self.machines.replace_disk(self.random.choice(absent), None)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda node: self.refuses_to_run(node, old, new, may_wait=True), absent))
            self.machines.kill(*(coordinators := self.machines.named("coordinator")))
            list(pool.map(lambda node: self.refuses_to_run(node, old, new), coordinators))
        done, said = self.finalize()
        self.note("P1", done and "already" in said, said)

    @seamless
    def new_map(self) -> None:
        """One street goes, one gets other limits, and positions are trusted more or less."""
        newest = list(self.readers.record.maps.values())[-1]
        streets = [replace(newest.streets[0], limits=(self.random.randrange(500, 3000), 0)), *newest.streets[1:-1]]
        self.readers.put_map(Map(streets, self.random.choice([3, 8, 15]), newest.left_hand))
        with self.away(self.random.choice(self.machines.named("merger"))):
            self.linger(2, 10)

    @seamless
    def writers_die(self) -> None:
        """In a city with hubs, each of these is a hub."""
        for _ in range(3):
            with self.away(self.group()[0]):
                self.linger(2, self.random.choice([6, 25]))
            self.recover()

    def homes(self) -> dict[int, object]:
        return {group["group"]: group.get("shards") for group in self.machines.api.groups(self.random)}

    def await_regrouping(self, before: dict, seconds: int) -> None:
        self.demand("set up", seconds, lambda: self.homes() == before and "no shard has moved")
        self.machines.note("shards were", before, "and are", self.homes())

    def switch_hubs(self) -> None:
        """Makes the uplinks wide or narrow, so that a city of 24 stations or more gets or loses its hubs."""
        file, before = self.machines.folder / "city.json", self.homes()
        city = json.loads(file.read_text())
        file.write_text(json.dumps(city | {"uplink_mbit": 100 if city["uplink_mbit"] >= 200 else 1000}))
        self.roll(self.machines.program, self.machines.named("coordinator"))
        self.await_regrouping(before, 300)

    @seamless
    def regroup(self) -> None:
        self.switch_hubs()
        self.linger(30, 40)

    @fault
    def regroup_with_faults(self) -> None:
        self.switch_hubs()
        self.faults_in_a_move()

    def faults_in_a_move(self) -> None:
        self.senders.hasty = True
        for mishap in self.random.sample([self.switches, self.blackout, self.close, self.stutter], 3):
            mishap()
            self.recover()
        self.senders.hasty = False

    def add_machines(self) -> None:
        before, first = self.homes(), 1 + max(int(node.name.split("-")[1]) for node in self.machines.nodes if node.name.startswith("station"))
        self.machines.start(*(self.machines.add(f"station-{first + i}") for i in range(3)))
        self.await_regrouping(before, 90)

    @seamless
    def grow(self) -> None:
        """For a data centre."""
        self.add_machines()
        self.linger(15, 20)

    @fault
    def grow_with_faults(self) -> None:
        self.add_machines()
        self.faults_in_a_move()

    @fault
    def outages_in_moves(self) -> None:
        """For a small data centre. All stations stop while shards move, and a merger may miss all of it."""
        for _ in range(3):
            self.add_machines()
            with self.away(*self.machines.named("merger")[:self.random.randrange(2)]):
                self.linger(0, 7)
                with self.machines.down(*self.machines.named("station")):
                    self.linger(0.5, 8)
                self.linger(0, 10)
            self.recover()

    def remove(self, meanwhile: Callable[[list[Node]], None]) -> None:
        leaving = self.random.sample(self.machines.named("station"), 2)
        with ThreadPoolExecutor() as pool:
            removal = pool.submit(self.machines.command, "machine", "remove", *(node.machine for node in leaving))
            meanwhile(leaving)
            self.note("P4", *removal.result())
        self.machines.retire(*leaving)
        self.demand("P4", 30, lambda: [node for node in leaving if node.process.poll() is None])

    @seamless
    def shrink(self) -> None:
        self.remove(lambda _: None)

    @fault
    def shrink_with_faults(self) -> None:
        def strike(leaving: list[Node]) -> None:
            for _ in range(3):
                self.linger(0.5, 5)
                with self.away(self.random.choice(leaving), self.random.choice([node for node in self.machines.named() if node not in leaving])):
                    self.linger(0.5, 4)

        self.remove(strike)

    @seamless
    def more_mergers(self) -> None:
        """The city is divided anew, and then again."""
        number = len(self.machines.nodes)
        self.machines.start(*(added := [self.machines.add(f"merger-{number + i}") for i in range(2)]))
        self.linger(30, 40)
        self.must("P4", "machine", "remove", *(node.machine for node in added))
        self.machines.retire(*added)

    def lose_two(self) -> tuple[list[Node], int]:
        """Kills a group's writer and one more member, in half of the cases after they have saved what the third lacks."""
        writer, other, third = self.group()
        with self.machines.cut(*self.random.choice([[], [third]])):
            since = now_ms()
            self.linger(0.5, 3)
            self.machines.kill(writer, other)
        self.machines.retire(writer, other)
        self.linger(15, 35)
        return [writer, other], since

    @fault
    def volumes_move(self) -> None:
        self.machines.start(*(self.machines.add(node.name, node.folder) for node in self.lose_two()[0]))

    def give_up(self, flag: str) -> list[Node]:
        dead, died = self.lose_two()
        if flag == "--replaced":
            for node in dead:
                successor = self.machines.add(node.name)
                successor.machine = node.machine
                self.machines.start(successor)
            self.linger(5, 10)
        self.must("P4", "machine", "remove", flag, *(node.machine for node in dead))
        self.readers.record.given_up.append((died, now_ms()))
        self.senders.send_again(died - 4000, died + 4000)
        time.sleep(15)
        return dead

    @fault
    def two_are_lost(self) -> None:
        self.give_up("--lost")

    @fault
    def two_are_replaced(self) -> None:
        self.give_up("--replaced")

    @fault
    def two_are_found(self) -> None:
        """The machines that were given up return in turn, with the first copies of what has been saved again."""
        for node in self.give_up("--replaced"):
            self.recover()
            self.machines.kill(successor := self.machines.station(int(node.name.split("-")[1])))
            node.superseded = False
            self.machines.retire(successor)
            self.machines.start(node)
        with self.machines.down(*self.machines.named("merger")):
            self.linger(0, 2)
