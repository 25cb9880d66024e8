"""Installs the chart as docs/kubernetes.md says, and holds the cluster to review/'s checks through an update of every pod and the loss of a zone.

Run it by deploy/helm/test.
"""

import json
import os
import re
import ssl
import subprocess
import tempfile
import time
import unittest
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from check import Check, read
from controlplane import ZONE, ControlPlane, Object, run, wait_for
from kubelet import Kubelet, host_of
from record import Record, Recorder
from town import Town
from wire import Cluster, now_ms

ROOT = Path(__file__).resolve().parents[3]
CHART = ROOT / "deploy/helm/gridline"
REPLICAS = {"coordinator": 5, "station": 6, "merger": 3, "gateway": 3}
SEED = 3


def is_ready(pod: Object) -> bool:
    return any(condition["type"] == "Ready" and condition["status"] == "True" for condition in pod["status"].get("conditions", []))


class Values(unittest.TestCase):
    def render(self, *flags: str) -> str:
        return run("helm", "template", "gridline", CHART, "--kube-version=1.35.0", "--set=image=gridline,city=city", *flags)

    def test_mistakes_are_refused_by_name(self) -> None:
        bucket = "--set=history.bucket=s3://traffic"
        for flags, cause in [((), "history.bucket"), ((bucket, "--set=history.claim=history"), "history.claim"), ((bucket, "--set=image="), "image"),
                             ((bucket, "--set=coordinator.replicas=2"), "replicas"), ((bucket, "--set=station.replica=9"), "replica"),
                             ((bucket, "--kube-version=1.34.0"), "its zone")]:
            with self.subTest(flags), self.assertRaisesRegex(RuntimeError, f"(?s)Error: .*{cause}"):
                self.render(*flags)

    def test_a_bucket_and_its_keys_go_only_to_mergers_and_gateways(self) -> None:
        objects = self.render("--set=history.bucket=s3://traffic,history.secret=keys").split("\n---\n")
        for text in ("--history-store=s3://traffic", 'secretRef: {name: "keys"}'):
            roles = [re.search(r"command: \[gridline, (\w+)", each)[1] for each in objects if text in each]
            self.assertCountEqual(roles, ["merger", "gateway"])

    def test_a_change_in_the_number_of_coordinators_restarts_no_pod(self) -> None:
        def templates(replicas: int) -> list[str]:
            objects = self.render(f"--set=history.claim=history,coordinator.replicas={replicas}").split("\n---\n")
            return [each.partition("  template:")[2] for each in objects if "kind: StatefulSet" in each]
        self.assertEqual(len(templates(3)), len(REPLICAS))
        self.assertEqual(templates(3), templates(5))


class Installed(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp())
        os.chdir(self.folder)
        plane = ControlPlane(self.folder)
        for zone in ("north", "south", "west"):
            plane.add_zone(zone, machines=2, volumes=8)
        plane.add_shared_claim("history")
        self.kubelet = Kubelet(plane, self.folder)

        Path("city.json").write_text(json.dumps(Town(SEED).city_file(0) | {"stations": None, "shards": 12}))
        run("bash", "-e", "-c", re.search(r"^    for role.*?^    done", (ROOT / "docs/kubernetes.md").read_text(), re.M | re.S)[0])
        run("helm", "install", "gridline", CHART, "--set-file=city=city.json",
            "--set=image=gridline,history.claim=history,storageClassName=zonal,podsHaveZoneLabels=true")
        self.await_rollouts()
        run("gridline", "found", "first", "--dir", "data-gridline-coordinator-0/node")
        self.cluster = Cluster(self.urls("gateway"), self.urls("station"), Path("gridline-authority/root-token").read_text().strip(),
                               ssl.create_default_context(cafile="gridline-authority/ca.pem"))
        self.record = Record("record.jsonl")

    def urls(self, role: str) -> list[str]:
        return [f"https://{host_of(pod)}:8410" for pod in self.kubelet.pods(role)]

    def await_rollouts(self) -> None:
        def is_done() -> bool:
            self.assertEqual(self.kubelet.failures, [])
            sets = json.loads(run("kubectl", "get", "statefulsets", "--output=json"))["items"]
            return all(each["status"].get("observedGeneration") == each["metadata"]["generation"]
                       and each["status"].get("updatedReplicas") == each["status"].get("readyReplicas") == each["spec"]["replicas"] for each in sets)
        wait_for(is_done, 300, f"getting every pod ready (the logs are in {self.folder})")

    @contextmanager
    def fault(self, what: str) -> Iterator[None]:
        """It counts as the loss of a single node, which may leave no window incomplete."""
        began = now_ms()
        yield
        self.record.write("fault", what=what, single=True, skews=False, **{"from": began})

    def evict(self, pod: Object) -> subprocess.CompletedProcess[str]:
        name = pod["metadata"]["name"]
        return subprocess.run(["kubectl", "create", "--raw", f"/api/v1/namespaces/traffic/pods/{name}/eviction", "--filename=-"], text=True,
                              input=json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}), capture_output=True)

    def test_no_window_is_missed_through_an_update_and_a_dark_zone(self) -> None:
        zones = {pod["metadata"]["name"].removeprefix("gridline-"): pod["metadata"]["labels"][ZONE] for pod in self.kubelet.pods()}
        status = self.cluster.insist(Random(), "GET", "/v1/status")[0].body
        self.assertEqual({node["name"]: node["zone"] for node in status["nodes"]}, zones)
        for role, replicas in REPLICAS.items():
            spread = Counter(zone for name, zone in zones.items() if name.startswith(role))
            self.assertEqual(sorted(spread.values()), [(replicas + n) // 3 for n in range(3)], role)

        recorder = Recorder(self.cluster, self.record, SEED, 200)
        with self.fault("an update of every pod, and a dark zone"):
            recorder.start()
            before = {pod["metadata"]["uid"] for pod in self.kubelet.pods()}
            run("helm", "upgrade", "gridline", CHART, "--reuse-values", "--set=podAnnotations.revision=second")
            self.await_rollouts()
            self.assertFalse(before & {pod["metadata"]["uid"] for pod in self.kubelet.pods()})

            self.kubelet.dark = {"north-0", "north-1"}
            time.sleep(15)
            for role in REPLICAS:
                for pod in filter(is_ready, self.kubelet.pods(role)):
                    self.assertIn("disruption budget", self.evict(pod).stderr)
            for pod in self.kubelet.pods():
                if container := self.kubelet.containers.get(pod["metadata"]["uid"]):
                    self.assertTrue(self.kubelet.probe(pod, container.address, "livenessProbe"), pod["metadata"]["name"])
            self.kubelet.dark = set()
            self.await_rollouts()
        recorder.finish()
        check = Check(read("record.jsonl")).run()
        check.report()
        self.assertFalse(check.broken)
