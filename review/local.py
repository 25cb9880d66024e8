"""A cluster on this machine, handled only as a user can: `up`, cluster.json, signals and each node's argv."""

import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from wire import Cluster


def wait_for(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{what} took over {seconds} s")
        time.sleep(0.05)


def is_running(pid: int) -> bool:
    """A node begins by replacing its own program, and meanwhile /proc can show it as dead. Only its parent is told the truth."""
    try:
        return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None
    except ChildProcessError:
        return has_threads(pid)  # the launcher names its nodes only once they serve


def has_threads(pid: int) -> bool:
    """A process whose first thread has ended holds its ports and files until its last one has."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Local:
    def __init__(self, program, folder, city, flags=()):
        self.program, self.folder, self.flags = str(program), Path(folder), list(flags)
        self.folder.mkdir(parents=True, exist_ok=True)
        self.city_path, self.manifest_path = self.folder / "city.json", self.folder / "cluster" / "cluster.json"
        self.city_path.write_text(json.dumps(city))
        self.launcher, self.cluster, self.nodes = None, None, {}

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.kill_everything()
            raise
        return self

    def __exit__(self, *_):
        self.kill_everything()

    def spawn(self, argv, log, user=None):
        with open(self.folder / f"{log}.log", "ab") as output:
            return subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, user=user)

    def up_argv(self):
        return [self.program, "up", "--city", str(self.city_path), "--dir", str(self.manifest_path.parent), *self.flags]

    def up(self):
        before = self.manifest_text()
        self.launcher = self.spawn(self.up_argv(), "up")
        wait_for(lambda: self.manifest_text() not in (before, "") or self.launcher.poll() is not None, 90, "up")
        if self.launcher.poll() is not None:
            raise RuntimeError("up failed: " + (self.folder / "up.log").read_text()[-500:])
        self.manifest = json.loads(self.manifest_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        cluster = Cluster.from_manifest(self.manifest)
        self.cluster = self.cluster or cluster
        vars(self.cluster).update(vars(cluster))  # clients keep the one object through a restart of the launcher

    def manifest_text(self):
        try:
            return self.manifest_path.read_text()
        except FileNotFoundError:
            return ""

    def named(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def leader(self):
        status = self.cluster.call("GET", self.cluster.gateways[0] + "/v1/status")
        return status.body["leader"] if status.status == 200 else ""

    def send(self, names, number):
        for name in names:
            if is_running(self.nodes[name]["pid"]):
                os.kill(self.nodes[name]["pid"], number)

    def kill(self, names, number=signal.SIGKILL):
        self.send(names, number)
        wait_for(lambda: not any(is_running(self.nodes[name]["pid"]) for name in names), 30, f"the end of {names}")

    def restart(self, names, flags=()):
        for name in names:
            self.nodes[name]["pid"] = self.spawn([*self.nodes[name]["argv"], *flags], name, self.nodes[name].get("user")).pid

    def duplicate(self, name, new_id=None):
        """Starts a second process under a node's name, or a new id, with an empty folder and other ports. Returns the name that it has here."""
        argv, twin = list(self.nodes[name]["argv"]), name + "-twin"
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        for flag, value in (("--dir", tempfile.mkdtemp(dir=self.folder)), ("--http", address), ("--listen", "127.0.0.1:0"), ("--mqtt", "127.0.0.1:0")):
            if flag in argv:
                argv[argv.index(flag) + 1] = value
        if new_id:
            argv[argv.index("--id") + 1] = new_id
        scheme = self.nodes[name]["http"].partition(":")[0]
        self.nodes[twin] = {"role": "twin", "argv": argv, "http": f"{scheme}://{address}"}
        self.restart([twin])
        return twin

    def forget(self, names):
        self.kill(names)
        for name in names:
            gone = self.nodes.pop(name)["http"]
            self.cluster.stations = [station for station in self.cluster.stations if station != gone]

    def kill_everything(self):
        self.send(self.nodes, signal.SIGKILL)
        if self.nodes:
            self.launcher.kill()
        else:
            self.launcher.terminate()  # it alone knows the nodes that it has started so far
        self.launcher.wait()
        self.kill(self.nodes)

    def await_health(self):
        for name in self.nodes:
            wait_for(lambda name=name: self.is_healthy(name), 60, f"the recovery of {name}")

    def is_healthy(self, name):
        if not is_running(self.nodes[name]["pid"]):
            raise RuntimeError(f"{name} has stopped by itself. Its logs in {self.folder} end with:\n{self.last_output(name)}")
        return self.cluster.call("GET", self.nodes[name]["http"] + "/healthz").status == 200

    def last_output(self, name: str) -> str:
        return "".join(log.read_text(errors="replace")[-2000:] for log in self.folder.rglob(f"{name}.log"))
