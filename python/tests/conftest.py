"""A real cluster for the tests. GRIDLINE names the program; without it, Go builds one."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

import gridline

BOX = (5.05, 52.05, 5.17, 52.13)
STATIONS = [(5.08, 52.08), (5.14, 52.08), (5.11, 52.11), (5.11, 52.06)]


def wait_until(happened):
    deadline = time.monotonic() + 120
    while not happened():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.1)


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.dir = folder / "gridline-data"
        self.manifest = json.loads((self.dir / "cluster.json").read_text())

    def node_at(self, url):
        return next(node for node in self.manifest["nodes"] if node.get("http") == url)

    def signal(self, url, number):
        os.kill(self.node_at(url)["pid"], number)


@pytest.fixture(scope="session")
def program(tmp_path_factory):
    if "GRIDLINE" in os.environ:
        return Path(os.environ["GRIDLINE"])
    folder = tmp_path_factory.mktemp("bin")
    subprocess.run(["go", "build", "-o", folder, "./cmd/gridline"], cwd=Path(__file__).parents[2], check=True)
    return folder / "gridline"


@pytest.fixture
def cluster(program, tmp_path):
    """It has TLS, and a grace that is long enough for a busy machine."""
    stations = [{"id": id, "lon": lon, "lat": lat} for id, (lon, lat) in enumerate(STATIONS)]
    (tmp_path / "city.json").write_text(json.dumps({"bbox": BOX, "stations": stations, "grace_ms": 8000, "archive_days": 7}))
    up = subprocess.Popen([program, "up", "--tls", "--city", "city.json"], cwd=tmp_path, stdout=subprocess.DEVNULL)
    try:
        wait_until(lambda: up.poll() is not None or (tmp_path / "gridline-data/cluster.json").exists())
        yield Cluster(tmp_path)
    finally:
        up.send_signal(signal.SIGTERM)
        up.wait()


@pytest.fixture
def city(cluster):
    with gridline.connect(dir=cluster.dir) as client:
        yield client
