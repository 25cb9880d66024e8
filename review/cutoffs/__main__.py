"""Late readings and the archive under aimed faults. It needs root, /dev/fuse, numpy and pyarrow. In review/:

    go build -o ../bin/ ../cmd/gridline ../internal/lab/faults/hardware
    unshare -nmpf --mount-proc --kill-child python3 -m cutoffs ../bin NEW_FOLDER --seed 7

With a folder that has a record, it checks that again.
"""

import argparse
import copy
import gc
import os
import pickle
import shutil
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from random import Random, randrange

from cutoffs.clients import BIN_MS, CITY, HORIZON_MS, SOUTH, WEST, Readers, Record, Senders, spawn
from cutoffs.machines import Machines
from cutoffs.mishaps import FAULTS, Mishaps
from cutoffs.verdict import Verdict
from wire import now_ms

ALWAYS = ["leaders_die", "mergers_in_turn"]
EVERYTHING = {"box": CITY, "quantiles": [0, 0.5, 1], "epsilon": 0, "window_s": BIN_MS // 1000}


def audit(mishaps: Mishaps, readers: Readers, whole_history: bool) -> None:
    """In the end every step must be complete and final, also from mergers that remember nothing."""
    record, gateway, machines = readers.record, readers.api.gateways[0], mishaps.machines
    start, end = record.began // BIN_MS * BIN_MS, record.ended // BIN_MS * BIN_MS + BIN_MS

    def unfinished(answers: list[dict]) -> list[tuple]:
        return [(a.get("query"), a.get("end_ms"), a["status"], a.get("missing")) for a in answers if not a.get("final") and not record.lossy]

    def history(name: str) -> list[dict]:
        query = readers.queries[name]
        first = query.get("backfill_from_ms", query["made"] // BIN_MS * BIN_MS + 2 * BIN_MS)
        return readers.ask_history(gateway, name, first, end, BIN_MS) if first < end else []

    def archived() -> int:
        return now_ms() - 2 * BIN_MS if record.lossy else mishaps.call("GET", "/v1/city").get("archived_ms", 0)

    last_arrival = end + BIN_MS + max(grace["grace_ms"] for grace in record.graces)
    mishaps.demand("V3", (last_arrival - end) // 1000 + 60, lambda: archived() < last_arrival and f"archived until {archived()}, not {last_arrival}")
    began = time.monotonic()
    for name in readers.with_history():  # All share the 30 s, so one that is first asked after that must be final at once.
        mishaps.demand("H2", began + 30 - time.monotonic(), lambda name=name: [step for step in unfinished(history(name)) if whole_history])
    print(f"the history of {len(readers.with_history())} queries was read in {time.monotonic() - began:.1f} s", flush=True)
    record.faults.append(("audit", now_ms(), now_ms() + 600_000))
    with machines.down(*machines.named("merger")):
        pass
    mishaps.recover()
    mishaps.demand("V3", 10, lambda: unfinished(readers.ask_archive(gateway, EVERYTHING, start, end, BIN_MS)))
    mishaps.demand("A6", 10, lambda: unfinished([answer for at in range(end, start, -BIN_MS) for answer in readers.ask(gateway, EVERYTHING, at)]))


def run(options: argparse.Namespace) -> Record:
    random, record = Random(options.seed), Record(options.first_grace)
    graces, to_add = random.choice([([2500, 7500, 20_500], [30_500, 4500]), ([1500, 30_500], [12_500]), ([5500], [2500, 25_500]), ([], [3500, 20_500])])
    graces, to_add = ([grace - 500 + record.first_ms for grace in some] for some in (graces, to_add))
    graces = [record.first_ms + 1000 * options.late_s] if options.late_s else graces
    sites = [(WEST + 100_000 + i % 3 * 200_000, SOUTH + 70_000 + i // 3 * 130_000) for i in range(random.choice([4, 6, 7]))]
    retention, form = random.choice([60, 3600]), random.choice(["auto", "auto", "compact", "panes"])
    city = {"bbox": [value / 1e7 for value in CITY], "stations": [{"id": i, "lon": x / 1e7, "lat": y / 1e7} for i, (x, y) in enumerate(sites)],
            "grace_ms": record.first_ms, "late_s": (max(graces, default=record.first_ms) - record.first_ms) // 1000,
            "history_bin_s": BIN_MS // 1000, "resend_horizon_s": HORIZON_MS // 1000, "retention_s": retention, "archive_days": 2}
    flags = {"station": ["--uplink-mbit", str(options.uplink_mbit)], "coordinator": ["--replace-after", "15s", "--form", form]}
    print(f"seed {options.seed}: {len(sites)} stations, waits of {graces} ms and then {to_add}, retention {retention} s, form {form}", flush=True)
    machines = Machines(options.programs.resolve(), options.folder.resolve(), options.seed, city, random.choice([2, 2, 4]), flags)
    while machines.unhealthy():
        time.sleep(0.3)
    record.began = now_ms()
    senders = Senders(machines.api, record, options.seed, options.rate, sorted([record.first_ms, *graces, *to_add]), sites[0])
    readers = Readers(machines.api, record, options.seed, sites[0], retention)
    mishaps = Mishaps(machines, senders, readers, options.seed, to_add)
    mishaps.note_graces()
    for grace in [record.first_ms, *graces]:
        readers.register(grace, box=CITY, window_s=1, refresh_s=1)
        for _ in range(5):
            readers.register(grace)
    spawn(readers.keep_changing, Random(f"streets {options.seed}"))
    time.sleep(12)
    plan = [name + random.choice(["", "", "+surge"]) for name in random.sample(sorted(FAULTS.keys() - {"lost_disks", "long_stop", *ALWAYS}), options.faults)]
    plan.insert(random.randrange(3) if graces else 0, "late_raised")
    for name in options.only.split(",") if options.only else plan + ALWAYS:
        since = now_ms()
        print(since, name, flush=True)
        machines.note("====", name)
        fault, *conditions = name.split("+")
        with ExitStack() as stack:
            for condition in conditions:
                stack.enter_context(getattr(mishaps, condition)())
            FAULTS[fault](mishaps)
        recovered = mishaps.recover()
        record.faults.append((name, since, now_ms()))
        if not recovered:
            break
    time.sleep(12)
    senders.rate, record.ended = 0, now_ms()
    mishaps.note_graces()
    audit(mishaps, readers, whole_history=retention > 60)
    machines.kill(*machines.named())
    time.sleep(1)
    record.queries = readers.queries
    record.answers += [("live " + subscriber, at, readers.queries[answer["query"]], answer) for subscriber, at, answer in readers.heard]
    record.demands += [("F4", False, *crash) for crash in machines.crashes]
    shutil.rmtree(options.folder / "copies", ignore_errors=True)
    return Record(**{name: copy.copy(value) for name, value in vars(record).items()})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=randrange(10**6))
    parser.add_argument("--faults", type=int, default=6)
    parser.add_argument("--only", help="these faults, each perhaps with +no_store and +surge: " + ", ".join(FAULTS))
    parser.add_argument("--first-grace", type=int, default=500, help="in milliseconds")
    parser.add_argument("--late-s", type=int, help="with which the city begins")
    parser.add_argument("--rate", type=int, default=1000, help="new readings a second")
    parser.add_argument("--uplink-mbit", type=float, default=2, help="narrow, so that a surge causes loans")
    options = parser.parse_args()
    path = options.folder / "record.pickle"
    gc.disable()
    if not path.exists():
        if os.getpid() != 1:
            parser.error("run it under unshare, as --help shows")
        options.folder.mkdir()
        path.write_bytes(pickle.dumps(run(options)))
    verdict = Verdict(pickle.loads(path.read_bytes()), options.folder / "history")
    verdict.report()
    return int(bool(verdict.broken))


status = main()
sys.stdout.flush()
os._exit(status)  # the senders' threads never end
