"""Nodes that each have a network, a disk and a clock of their own. All their traffic is routed through this process's network."""

import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from wire import Cluster, now_ms


def ip(*lines: str, inside: int = 0) -> None:
    enter = ["nsenter", "-t", str(inside), "-n"] if inside else []
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


@dataclass(eq=False, repr=False)
class Node:
    name: str
    host: str
    folder: Path
    network: int  # a process that holds it
    machine: str
    program: Path
    process: subprocess.Popen | None = None
    superseded: bool = False  # or removed

    @property
    def url(self) -> str:
        return f"http://{self.host}:8000"

    def __repr__(self) -> str:
        return self.folder.name


class Machines:
    def __init__(self, programs: Path, folder: Path, seed: int, city: dict, mergers: int, stations: int, flags: dict[str, list[str]], volumes: bool) -> None:
        self.program, self.folder, self.flags, self.volumes = programs / "gridline", folder, flags, volumes
        self.nodes: list[Node] = []
        self.crashes: list[tuple[int, str]] = []
        self.api = Cluster([], [])
        self.hardware = subprocess.Popen([programs / "hardware", str(seed)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.store = folder / "history"
        self.store.mkdir()
        (folder / "city.json").write_text(json.dumps(city))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        ip("link set lo up")
        for role, count in ("coordinator", 3), ("gateway", 2), ("merger", mergers), ("station", stations):
            for index in range(count):
                self.add(f"{role}-{index}")
        for node in self.named("coordinator"):
            (node.folder / "found-first").touch()
        self.api.gateways = [node.url for node in self.named("gateway")]
        self.start(*self.nodes)

    def note(self, *words: object) -> None:
        with open(self.folder / "faults.log", "a") as log:
            print(time.strftime("%T"), now_ms(), *words, file=log)

    def order(self, *words: object) -> None:
        print(*words, file=self.hardware.stdin)
        reply = self.hardware.stdout.readline().strip()
        if not reply.startswith("ok"):
            raise RuntimeError(f"{words}: {reply}")
        if reply != 'ok ""':
            self.note(reply)

    def add(self, name: str, volume: Path | None = None) -> Node:
        """Makes a machine, with an empty disk or with another machine's."""
        number = len(self.nodes) + 1
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        host, router = f"10.78.{number}.2", f"10.78.{number}.1"
        node = Node(name, host, volume or self.folder / f"{name}.{number}", holder.pid, host, self.program)
        ip(f"link add name h{number} type veth peer name eth0 netns {holder.pid}", f"addr add {router}/24 dev h{number}", f"link set h{number} up")
        ip("link set lo up", f"addr add {node.host}/24 dev eth0", "link set eth0 up", f"route add default via {router}", inside=holder.pid)
        if not volume:
            node.folder.mkdir()
            self.order("mount", node.folder)
        self.nodes.append(node)
        if name.startswith("station"):
            self.api.stations.append(node.url)
        return node

    def retire(self, *nodes: Node) -> None:
        for node in nodes:
            node.superseded = True
        self.api.stations = [node.url for node in self.named("station")]

    def command(self, *words: object, timeout: int = 400) -> tuple[bool, str]:
        """Runs an operator's command. Returns whether it succeeded, and what it said."""
        done = subprocess.run([self.program, *map(str, words), "--api", ",".join(self.api.gateways)], capture_output=True, text=True, timeout=timeout)
        self.note("gridline", *words, "->", done.returncode, done.stdout[-500:], done.stderr[-500:])
        return done.returncode == 0, done.stdout + done.stderr

    def named(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.name.startswith(roles or "") and not node.superseded]

    def station(self, number: int) -> Node:
        return next(node for node in self.named() if node.name == f"station-{number}")

    def start(self, *nodes: Node) -> None:
        coordinators = self.named("coordinator")
        for node in nodes:
            role, number = node.name.split("-")
            argv = [node.program, role, "--dir", node.folder, "--http", node.host + ":8000", "--listen", node.host + ":8001", "--insecure-network",
                    "--machine", node.machine, "--machine-id", node.host, "--coordinators", ",".join(f"{c.name}={c.host}:8001" for c in coordinators)]
            argv += ["--id", number] if role == "station" else ["--name", node.name]
            if role == "station" and self.volumes:
                argv += ["--volume-id", node.folder.name]
            if role == "coordinator":
                argv += ["--city", self.folder / "city.json", "--etcd-peers", ",".join(f"{c.name}=http://{c.host}:8002" for c in coordinators)]
            elif role != "station":
                argv += ["--history-store", self.store, "--memory-mb", "1000"]
            with open(f"{node.folder}.log", "a") as log:
                node.process = subprocess.Popen(["nsenter", "-t", str(node.network), "-n", *argv, *self.flags.get(role, ())], stdout=log, stderr=log)
        self.note("start", *nodes)

    def signal(self, number: signal.Signals, *nodes: Node) -> None:
        for node in nodes:
            node.process.send_signal(number)
        self.note(number.name, *nodes)

    def kill(self, *nodes: Node, damage: str = "none") -> None:
        """Cuts their power, so what was not synced is lost."""
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            if (code := node.process.wait()) != -signal.SIGKILL and not (node.superseded and code == 3):
                self.crashes.append((now_ms(), f"{node} exited with {code}"))
            self.order("off", node.folder)
            self.order("on", node.folder, damage)

    def stop(self, node: Node) -> None:
        self.signal(signal.SIGTERM, node)
        if code := node.process.wait():
            self.crashes.append((now_ms(), f"{node} exited with {code} when it was told to stop"))

    @contextmanager
    def paused(self, *nodes: Node) -> Iterator[None]:
        self.signal(signal.SIGSTOP, *nodes)
        time.sleep(0.03)
        yield
        self.signal(signal.SIGCONT, *nodes)

    @contextmanager
    def down(self, *nodes: Node) -> Iterator[None]:
        self.kill(*nodes)
        yield
        self.start(*nodes)

    @contextmanager
    def cut(self, *nodes: Node, others: list[Node] | None = None) -> Iterator[None]:
        """Senders still reach both sides."""
        pairs = [(a.host, b.host) for a in nodes for b in others or self.nodes if b not in nodes]
        rules = [f"priority {time.monotonic_ns() % 30000 + 1} from {a} to {b} blackhole" for pair in pairs for a, b in (pair, pair[::-1])]
        ip(*("rule add " + rule for rule in rules))
        self.note("cut", nodes, "from", others or "all")
        yield
        ip(*("rule del " + rule for rule in rules))
        self.note("heal", nodes)

    def set_clocks(self, seconds: int, *nodes: Node) -> None:
        with self.paused(*nodes):
            for node in nodes:
                self.order("clock", node.process.pid, seconds)
        self.note("clock", seconds, *nodes)

    def copy(self, node: Node) -> Path:
        with self.paused(node):
            return shutil.copytree(node.folder, self.folder / "copies" / f"{node}.{now_ms()}")

    def replace_disk(self, node: Node, copy: Path | None) -> None:
        for path in list(node.folder.iterdir()):
            (shutil.rmtree if path.is_dir() else Path.unlink)(path)
        if copy:
            subprocess.run(["cp", "-r", f"{copy}/.", node.folder], check=True)
        subprocess.run(["sync", node.folder, *node.folder.rglob("*")], check=True)
        self.note("disk of", node, "is", copy or "empty")

    def unhealthy(self, *nodes: Node) -> list[tuple[Node, object]]:
        replies = [(node, self.api.call("GET", node.url + "/healthz", timeout=1)) for node in nodes or self.named()]
        return [(node, reply.body) for node, reply in replies if reply.status != 200]
