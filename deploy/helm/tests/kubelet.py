"""Stands in for every machine's kubelet. It runs each pod's own command as a process, with an address of its own, and reports its readiness probe.

It has no images, users or limits, and puts a folder's path in place of each mount point.
"""

import base64
import itertools
import json
import re
import ssl
import subprocess
import threading
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from controlplane import ControlPlane, Object, run

NAMESPACE = "/api/v1/namespaces/traffic"


@dataclass
class Container:
    process: subprocess.Popen[bytes]
    address: str
    ready: bool | None = None


class Kubelet:
    def __init__(self, plane: ControlPlane, folder: Path) -> None:
        self.plane, self.folder = plane, folder
        self.containers: dict[str, Container] = {}  # by the pod's uid
        self.names: dict[str, str] = {}  # addresses, by host name
        self.dark: set[str] = set()  # machines that have no power
        self.failures: list[str] = []
        self.numbers = itertools.count(2)
        self.to_api = ssl.create_default_context(cafile=plane.ca)
        self.to_pods = ssl.create_default_context()
        self.to_pods.check_hostname, self.to_pods.verify_mode = False, ssl.CERT_NONE  # as the kubelet probes
        self.hosts = folder / "hosts"
        self.hosts.write_text("127.0.0.1 localhost\n")
        run("mount", "--bind", self.hosts, "/etc/hosts")
        run("mount", "--types", "tmpfs", "run", "/run")
        threading.Thread(target=self.keep_syncing, daemon=True).start()

    def call(self, method: str, path: str, body: object = None) -> Any:
        kind = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(self.plane.url + NAMESPACE + path, body and json.dumps(body).encode(), method=method,
                                         headers={"Authorization": "Bearer " + self.plane.token, "Content-Type": kind})
        with urllib.request.urlopen(request, context=self.to_api) as reply:
            return json.load(reply)

    def pods(self, role: str = "") -> list[Object]:
        return self.call("GET", "/pods" + (role and f"?labelSelector=app.kubernetes.io/component={role}"))["items"]

    def keep_syncing(self) -> None:
        try:
            while True:
                for pod in self.pods():
                    if "nodeName" in pod["spec"]:
                        self.sync(pod)
                time.sleep(0.3)
        except Exception as error:
            self.failures.append(f"the kubelet has stopped: {error!r}")
            raise

    def sync(self, pod: Object) -> None:
        name, uid = pod["metadata"]["name"], pod["metadata"]["uid"]
        container = self.containers.get(uid)
        if "deletionTimestamp" in pod["metadata"]:
            if container and container.process.poll() is None:
                container.process.terminate()
            else:
                self.call("DELETE", f"/pods/{name}?gracePeriodSeconds=0")
        elif pod["spec"]["nodeName"] in self.dark:
            if self.containers.pop(uid, None):
                run("ip", "link", "set", link_of(container.address), "down")
                container.process.kill()
                self.report(name, container, False)
        elif container is None:
            self.containers[uid] = self.start(pod)
        elif container.process.poll() is not None:
            self.failures.append(f"{name} has ended by itself: {(self.folder / f'{name}.log').read_text()[-1000:]}")
            del self.containers[uid]
        else:
            self.report(name, container, self.probe(pod, container.address, "readinessProbe"))

    def report(self, name: str, container: Container, ready: bool) -> None:
        if ready != container.ready:
            container.ready = ready
            since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            self.call("PATCH", f"/pods/{name}/status",
                      {"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": str(ready), "lastTransitionTime": since}]}})

    def probe(self, pod: Object, address: str, kind: str) -> bool:
        spec = pod["spec"]["containers"][0]
        get = spec[kind]["httpGet"]
        port = next(port["containerPort"] for port in spec["ports"] if port["name"] == get["port"])
        try:
            with urllib.request.urlopen(f"{get['scheme']}://{address}:{port}{get['path']}", timeout=spec[kind]["timeoutSeconds"], context=self.to_pods):
                return True
        except OSError:
            return False

    def start(self, pod: Object) -> Container:
        spec, address = pod["spec"]["containers"][0], f"10.77.0.{next(self.numbers)}"
        link = link_of(address)
        for command in (f"netns add {link}", f"link add {link} type veth peer eth0 netns {link}", f"link set {link} master pods up",
                        f"-n {link} address add {address}/16 dev eth0", f"-n {link} link set eth0 up", f"-n {link} link set lo up"):
            run("ip", *command.split())
        self.names[host_of(pod)] = address
        with self.hosts.open("r+") as hosts:  # never empty, since a node may be reading it
            hosts.write("127.0.0.1 localhost\n" + "".join(f"{each:15} {host}\n" for host, each in self.names.items()))

        variables = {each["name"]: self.value_of(pod, each["valueFrom"]) for each in spec["env"]}
        volumes = {each["name"]: each for each in pod["spec"]["volumes"]}
        mounts = {each["mountPath"]: self.mount(pod, volumes[each["name"]]) for each in spec["volumeMounts"]}
        argv = [re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], word) for word in spec["command"] + spec["args"]]
        argv = [re.sub(r"(?<==)/\w+", lambda match: str(mounts[match[0]]), word) for word in argv]
        with open(self.folder / f"{pod['metadata']['name']}.log", "ab") as log:
            return Container(subprocess.Popen(["ip", "netns", "exec", link, *argv], stdout=log, stderr=log), address)

    def value_of(self, pod: Object, source: Object) -> str:
        if entry := source.get("configMapKeyRef"):
            return self.call("GET", "/configmaps/" + entry["name"])["data"][entry["key"]]
        return field_of(pod, source["fieldRef"]["fieldPath"])

    def mount(self, pod: Object, volume: Object) -> Path:
        folder = self.folder / volume.get("persistentVolumeClaim", {}).get("claimName", f"{pod['metadata']['uid']}-{volume['name']}")
        folder.mkdir(exist_ok=True)
        if "secret" in volume:
            for name, encoded in self.call("GET", "/secrets/" + volume["secret"]["secretName"])["data"].items():
                (folder / name).write_bytes(base64.b64decode(encoded))
        if "configMap" in volume:
            for name, text in self.call("GET", "/configmaps/" + volume["configMap"]["name"])["data"].items():
                (folder / name).write_text(text)
        return folder


def link_of(address: str) -> str:
    return "pod" + address.rpartition(".")[2]


def host_of(pod: Object) -> str:
    return "{hostname}.{subdomain}.{namespace}.svc".format(**pod["spec"], namespace=pod["metadata"]["namespace"])


def field_of(pod: Object, path: str) -> str:
    if label := re.fullmatch(r"metadata\.labels\['(.*)'\]", path):
        return pod["metadata"]["labels"].get(label[1], "")
    part, name = path.split(".")
    return pod[part][name]
