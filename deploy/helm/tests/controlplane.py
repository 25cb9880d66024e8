"""A real API server, scheduler and controllers, with made-up machines and volumes. It needs a network namespace of its own."""

import json
import os
import secrets
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Object = dict[str, Any]

ADDRESS = "10.77.0.1"  # of the bridge that joins the pods
ZONE = "topology.kubernetes.io/zone"
CONTROLLERS = "statefulset,disruption,serviceaccount,persistentvolume-binder,garbagecollector"


def run(*argv: str | Path, stdin: str | None = None) -> str:
    done = subprocess.run(argv, input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, argv))}: {done.stderr}")
    return done.stdout


def wait_for(condition: Callable[[], object], seconds: float, what: str) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{what} took over {seconds} s")
        time.sleep(0.5)


class ControlPlane:
    """Its processes end with the test's namespace of process ids."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.token = folder, secrets.token_hex()
        self.url, self.ca = f"https://{ADDRESS}:6443", folder / "apiserver.crt"
        for command in ("link set lo up", "link add pods type bridge", f"address add {ADDRESS}/16 dev pods", "link set pods up"):
            run("ip", *command.split())
        key, tokens, config = folder / "accounts.key", folder / "tokens.csv", folder / "kubeconfig"
        run("openssl", "genrsa", "-out", key)
        tokens.write_text(f"{self.token},admin,admin,system:masters\n")
        config.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "trial",
            "clusters": [{"name": "trial", "cluster": {"server": self.url, "certificate-authority": str(self.ca)}}],
            "users": [{"name": "admin", "user": {"token": self.token}}],
            "contexts": [{"name": "trial", "context": {"cluster": "trial", "user": "admin", "namespace": "traffic"}}]}))
        os.environ.update(KUBECONFIG=str(config), KUBECACHEDIR=str(folder / "cache"))
        self.start("etcd", f"--data-dir={folder / 'etcd'}", "--unsafe-no-fsync")
        self.start("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--cert-dir={folder}", f"--advertise-address={ADDRESS}",
                   f"--token-auth-file={tokens}", f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}",
                   "--service-account-issuer=https://kubernetes.default.svc", "--service-cluster-ip-range=10.96.0.0/16",
                   "--disable-admission-plugins=TaintNodesByCondition", "--feature-gates=PodTopologyLabelsAdmission=true")
        wait_for(lambda: subprocess.run(["kubectl", "get", "--raw", "/readyz"], capture_output=True).returncode == 0, 180, "the API server's start")
        shared = (f"--kubeconfig={config}", "--leader-elect=false", "--secure-port=0")
        self.start("kube-controller-manager", *shared, f"--controllers={CONTROLLERS}")
        self.start("kube-scheduler", *shared)
        self.create({"kind": "Namespace", "metadata": {"name": "traffic", "labels": {"pod-security.kubernetes.io/enforce": "restricted"}}},
                    {"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "provisioner": "kubernetes.io/no-provisioner",
                     "metadata": {"name": "zonal"}, "volumeBindingMode": "WaitForFirstConsumer"})

    def start(self, *argv: str) -> None:
        with open(self.folder / f"{argv[0]}.log", "wb") as log:
            subprocess.Popen(argv, stdout=log, stderr=log)

    def create(self, *objects: Object) -> None:
        items = [{"apiVersion": "v1", **each} for each in objects]
        run("kubectl", "create", "--filename=-", stdin=json.dumps({"apiVersion": "v1", "kind": "List", "items": items}))

    def add_zone(self, zone: str, machines: int, volumes: int) -> None:
        room = {"cpu": "8", "memory": "32Gi", "pods": "110"}
        in_zone = {"required": {"nodeSelectorTerms": [{"matchExpressions": [{"key": ZONE, "operator": "In", "values": [zone]}]}]}}
        self.create(*({"kind": "Node", "metadata": {"name": name, "labels": {ZONE: zone, "kubernetes.io/hostname": name}},
                       "status": {"capacity": room, "allocatable": room}} for name in (f"{zone}-{n}" for n in range(machines))),
                    *(volume(f"{zone}-{n}", "ReadWriteOncePod", storageClassName="zonal", nodeAffinity=in_zone) for n in range(volumes)))

    def add_shared_claim(self, name: str) -> None:
        self.create(volume(name, "ReadWriteMany"), {"kind": "PersistentVolumeClaim", "metadata": {"name": name}, "spec": {
            "accessModes": ["ReadWriteMany"], "volumeName": name, "resources": {"requests": {"storage": "1Gi"}}}})


def volume(name: str, mode: str, **spec: object) -> Object:
    return {"kind": "PersistentVolume", "metadata": {"name": name},
            "spec": {"capacity": {"storage": "100Gi"}, "accessModes": [mode], "csi": {"driver": "trial", "volumeHandle": name}, **spec}}
