#!/usr/bin/env python3
"""Runs a benchmark, and says where its nodes' time went: measure.py BIN_FOLDER [FLAGS OF gridline-lab bench].

It compares the nodes' metrics and the kernel's accounts at two moments of the steady part, samples which threads wait for a disk,
and divides the nodes' CPU profiles by what their system calls were for. It needs Linux and Go.
"""
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

SECONDS, FROM_S, TO_S = 75, 25, 65
Node = dict[str, Any]


def metrics(node: Node, token: str) -> Counter[str]:
    request = urllib.request.Request(node["http"] + "/metrics", headers={"Authorization": "Bearer " + token})
    sums: Counter[str] = Counter()
    for name, value in re.findall(r"^gridline_(\w+)(?:\{.*\})? (\S+)$", urllib.request.urlopen(request).read().decode(), re.M):
        sums[name] += float(value)
    return sums


def threads(node: Node, file: str) -> list[str]:
    texts = []
    for path in glob.glob(f"/proc/{node['pid']}/task/*/{file}"):
        try:
            texts.append(Path(path).read_text())
        except OSError:  # the thread has ended
            pass
    return texts


def snapshot(node: Node, token: str) -> Counter[str]:
    values = metrics(node, token)
    for text in threads(node, "schedstat"):
        running, queued, _ = map(int, text.split())
        values["running"] += running / 1e9
        values["queued"] += queued / 1e9
    values["at"] = time.monotonic()
    return values


def spread(values: list[float]) -> str:
    ranked = sorted(values)
    return "/".join(f"{ranked[min(int(share * len(ranked)), len(ranked) - 1)]:.1f}" for share in (0.5, 0.9, 1))


def cpu_by_purpose(profiles: list[str]) -> str:
    traces = subprocess.run(["go", "tool", "pprof", "-traces", "-unit=ms", *profiles], capture_output=True, text=True).stdout
    spent: Counter[str] = Counter()
    for trace in traces.split("-----------+")[1:]:
        if weight := re.search(r"([\d.]+)ms", trace):
            purpose = "computing"
            if "Syscall" in trace:
                purpose = "disk" if re.search(r"platform/disk|os\.\(\*File\)", trace) else "network" if re.search(r"platform/(mesh|poll)|net\.", trace) else "scheduling"
            elif "runtime.mcall" in trace or "runtime.sysmon" in trace:
                purpose = "scheduling"
            spent[purpose] += float(weight[1])
    return " ".join(f"{purpose} {100 * ms / spent.total():.0f}%" for purpose, ms in spent.most_common())


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        flags = ["--json", "--seconds", str(SECONDS), "--dir", folder, "--cpu-profiles", folder + "/cpu", *sys.argv[2:]]
        command = [os.path.join(sys.argv[1], "gridline-lab"), "bench", *flags]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        while not (manifests := glob.glob(folder + "/**/cluster.json", recursive=True)):
            if bench.poll() is not None:
                sys.exit("the benchmark has ended without a cluster")
            time.sleep(0.2)
        time.sleep(FROM_S)
        cluster = json.loads(Path(manifests[0]).read_text())
        nodes, token = cluster["nodes"], cluster.get("token", "")
        before = [snapshot(node, token) for node in nodes]
        on_disk: Counter[str] = Counter()
        samples, end = 0, time.monotonic() + TO_S - FROM_S
        while time.monotonic() < end:
            samples += 1
            for node in nodes:
                on_disk[node["name"]] += any(text.rpartition(") ")[2][0] == "D" for text in threads(node, "stat"))
            time.sleep(0.137)
        for node, first in zip(nodes, before, strict=True):
            node["change"] = snapshot(node, token)
            node["change"].subtract(first)
        report = json.loads(bench.communicate()[0].splitlines()[-1])

        stations = [node["change"] for node in nodes if node["role"] == "station" and node["change"]["station_seal_delay_seconds_count"]]
        seal_ms = [1000 * s["station_seal_delay_seconds_sum"] / s["station_seal_delay_seconds_count"] for s in stations]
        by_seal = [s for _, s in sorted(zip(seal_ms, stations, strict=True), key=lambda pair: pair[0])]
        cut = len(by_seal) * 9 // 10
        print("stations' mean seal ms (half/90%/last):", spread(seal_ms))
        for name, part in ("first 90%", by_seal[:cut]), ("last 10%", by_seal[cut:]):
            mean = {key: sum(s[key] / s["at"] for s in part) / len(part) for key in ("station_delivered_bytes_total", "running", "queued")}
            print(f"  {name}: {mean['station_delivered_bytes_total'] / 1000:.0f} kB/s, running {100 * mean['running']:.2f}%, queued {100 * mean['queued']:.2f}%")
        for role in "station", "merger", "gateway":
            own = [node for node in nodes if node["role"] == role]
            share = {key: 100 * sum(node["change"][key] / node["change"]["at"] for node in own) / len(own) for key in ("running", "queued")}
            disk = 100 * sum(on_disk[node["name"]] for node in own) / samples / len(own)
            cpu = cpu_by_purpose(glob.glob(f"{folder}/cpu/{role}-*.cpu"))
            print(f"{role}: running {share['running']:.2f}%, queued {share['queued']:.2f}%, on disk {disk:.2f}%; CPU: {cpu}")
        mergers = [node["change"] for node in nodes if node["role"] == "merger"]
        print("mergers' mean wait for frames ms:", [round(1000 * m["merger_build_wait_seconds_sum"] / max(m["merger_build_wait_seconds_count"], 1), 1) for m in mergers])
        for key in "void", "wrong", "checked", "unsaved_fraction", "latency_ms", "whole_city_latency_ms", "ack_ms", "cores":
            print(key, report[key])
        print("memory_mb", round(report["memory_mb"]["total"]), "P99", report["latency_ms"]["p99"])


if __name__ == "__main__":
    main()
