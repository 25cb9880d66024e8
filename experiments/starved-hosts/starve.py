"""Runs a benchmark whose nodes are starved of CPU in a way that a seed repeats.

usage: starve.py MODE SEED PROGRAMS OUT [flags of gridline-lab bench]

MODE is steal:CORES:OFF_MS:ON_MS, spin:OFF_MS:ON_MS or burn:PROCESSES.
With steal the nodes are divided among so many make-believe cores, each of which a host withholds
for about OFF_MS after about ON_MS. With spin a real-time loop takes each real core likewise, which needs root.
With burn, so many busy loops compete for the real cores.
"""

import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

mode, seed, programs, out, *flags = sys.argv[1:]
kind, *numbers = mode.split(":")
Path(out).mkdir(parents=True)
command = [f"{programs}/gridline-lab", "bench", "--seed", seed, "--dir", out, "--keep", *flags]
bench = subprocess.Popen(command, stdout=Path(out, "report").open("w"), stderr=subprocess.STDOUT)


def nodes() -> list[int]:
    tasks = Path(f"/proc/{bench.pid}/task").glob("*/children")
    return sorted(int(pid) for task in tasks for pid in task.read_text().split())


def send(pids: list[int], what: int) -> None:
    for pid in pids:
        try:
            os.kill(pid, what)
        except ProcessLookupError:
            pass


def steal(core: int, cores: int, off: int, on: int) -> None:
    draw = random.Random(f"{seed} {core}")
    while bench.poll() is None:
        time.sleep(draw.expovariate(1000 / on))
        try:
            pids = nodes()[core::cores]
        except OSError:
            continue
        send(pids, signal.SIGSTOP)
        time.sleep(min(draw.expovariate(1000 / off), off / 200))
        send(pids, signal.SIGCONT)


def spin(core: int, off: int, on: int) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    draw = random.Random(f"{seed} {core}")
    while Path(f"/proc/{bench.pid}").exists():
        time.sleep(draw.expovariate(1000 / on))
        until = time.monotonic() + min(draw.expovariate(1000 / off), off / 200)
        while time.monotonic() < until:
            pass


time.sleep(14)
if kind == "steal":
    for core in range(int(numbers[0])):
        threading.Thread(target=steal, args=(core, *map(int, numbers))).start()
    bench.wait()
elif kind == "spin":
    for core in os.sched_getaffinity(0):
        if os.fork() == 0:
            spin(core, *map(int, numbers))
            os._exit(0)
    bench.wait()
else:
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(int(numbers[0]))]
    bench.wait()
    for loop in loops:
        loop.kill()
