"""Late readings, tags, roads and the archive, under aimed faults and an operator's work. It needs root, /dev/fuse, numpy and pyarrow. In review/:

    go build -o ../bin/ ../cmd/gridline ../internal/lab/faults/hardware
    python3 -m cutoffs.nextrelease ../bin      # for the upgrades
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

from cutoffs import exports, tamper
from cutoffs.ledger import archived_rows
from cutoffs.machines import Machines
from cutoffs.mishaps import FAULTS, Mishaps
from cutoffs.operations import SEAMLESS, Operations
from cutoffs.readers import Readers
from cutoffs.record import BIN_MS, CITY, HORIZON_MS, SOUTH, TAGS, WEST, Fault, Record, spawn
from cutoffs.roads import Map, invent_streets
from cutoffs.senders import Senders
from cutoffs.verdict import Verdict
from wire import now_ms

ALWAYS = ["leaders_die", "mergers_in_turn"]
DRAWN = sorted((FAULTS.keys() & vars(Mishaps).keys() | {"new_map", "writers_die", "more_mergers"}) - {"lost_disks", "long_stop", *ALWAYS})
EVERYTHING = {"box": CITY, "quantiles": [0, 0.5, 1], "epsilon": 0, "window_s": BIN_MS // 1000}


def audit(mishaps: Mishaps, readers: Readers, whole_history: bool) -> None:
    """In the end every step must be complete and final, also from mergers that remember nothing."""
    record, gateway, machines = readers.record, readers.api.gateways[0], mishaps.machines
    start, end = record.began // BIN_MS * BIN_MS, record.ended // BIN_MS * BIN_MS + BIN_MS

    def excused(answer: dict) -> bool:
        """A segment has no history in the bins of a map that lacks it."""
        gone = "segment" in answer and any(answer["segment"] not in roads.segments() for roads in record.maps.values())
        return gone or record.lossy or "end_ms" in answer and record.may_lack(answer["start_ms"], answer["end_ms"])

    def unfinished(answers: list[dict]) -> list[tuple]:
        return [(a.get("query"), a.get("end_ms"), a["status"], a.get("missing")) for a in answers if not a.get("final") and not excused(a)]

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
    mishaps.demand("X2", 0, lambda: exports.table_of(machines, readers, "roads", start + 4 * BIN_MS, end))
    record.faults.append(Fault("audit", now_ms(), now_ms() + 600_000))
    with machines.down(*machines.named("merger")):
        pass
    mishaps.recover()
    mishaps.demand("V3", 10, lambda: unfinished(readers.ask_archive(gateway, EVERYTHING, start, end, BIN_MS)))
    mishaps.demand("A6", 10, lambda: unfinished([answer for at in range(end, start, -BIN_MS) for answer in readers.ask(gateway, EVERYTHING, at)]))


def start_city(options: argparse.Namespace, random: Random, late_s: int) -> tuple[Machines, tuple[int, int], int]:
    """Returns the machines, the hot spot and the retention."""
    count = options.stations or random.choice([4, 6, 7])
    columns, rows = (3, 3) if count <= 9 else (6, (count + 5) // 6)
    sites = [(WEST + (2 * (i % columns) + 1) * 300_000 // columns, SOUTH + (2 * (i // columns) + 1) * 200_000 // rows) for i in range(count)]
    retention, form = options.retention_s or random.choice([60, 3600]), options.form or random.choice(["auto", "auto", "compact", "panes"])
    city = {"bbox": [value / 1e7 for value in CITY], "grace_ms": options.first_grace, "late_s": late_s, "uplink_mbit": options.uplink_mbit,
            "history_bin_s": BIN_MS // 1000, "resend_horizon_s": HORIZON_MS // 1000, "retention_s": retention, "archive_days": 2}
    city |= {"shards": 16} if options.data_centre else {"stations": [{"id": i, "lon": x / 1e7, "lat": y / 1e7} for i, (x, y) in enumerate(sites)]}
    flags = {"coordinator": ["--replace-after", "15s", "--form", form, "--bootstrap-after", "15s"]}
    print(f"seed {options.seed}: {count} stations, late_s {late_s}, retention {retention} s, form {form}", flush=True)
    machines = Machines(options.programs.resolve(), options.folder.resolve(), options.seed, city, random.choice([2, 2, 4]), count, flags,
                        volumes="volumes_move" in (options.only or ""))
    while machines.unhealthy():
        time.sleep(0.3)
    return machines, sites[0], retention


def register(readers: Readers, roads: Map, graces: list[int]) -> None:
    for grace in graces:
        readers.register(grace, box=CITY, window_s=1, refresh_s=1)
        for _ in range(5):
            readers.register(grace)
    readers.put_map(roads)
    readers.register(graces[0], {"network": "city", "quantiles": [0.5, 0.85], "epsilon": 0.01, "window_s": 10, "refresh_s": 5}, "roads")
    readers.register(graces[0], readers.invent_for_roads(), tags=TAGS[1:3])
    readers.register(graces[-1], readers.invent_for_roads())
    spawn(readers.roam, "roads")


def report_stalls(machines: Machines) -> None:
    """A stall excuses nothing, but helps to explain a missed time."""
    while True:
        before = now_ms()
        time.sleep(0.1)
        if now_ms() - before > 1100 and any(node.process.returncode is None for node in machines.named() if node.process):
            print(before, f"this program stalled for {now_ms() - before - 100} ms", flush=True)


def inflict(operations: Operations, names: list[str]) -> None:
    for name in names:
        since = now_ms()
        print(since, name, flush=True)
        operations.machines.note("====", name)
        fault, *conditions = name.split("+")
        with ExitStack() as stack:
            for condition in conditions:
                stack.enter_context(getattr(operations, condition)())
            FAULTS[fault](operations)
        recovered = operations.recover()
        operations.readers.record.faults.append(Fault(name, since, now_ms(), fault in SEAMLESS and set(conditions) <= {"go_sender"}))
        if not recovered:
            return


def run(options: argparse.Namespace) -> Record:
    random, record = Random(options.seed), Record(options.first_grace)
    graces, to_add = random.choice([([2500, 7500, 20_500], [30_500, 4500]), ([1500, 30_500], [12_500]), ([5500], [2500, 25_500]), ([], [3500, 20_500])])
    graces, to_add = ([grace - 500 + record.first_ms for grace in some] for some in ([500, *graces], to_add))
    graces = graces if options.late_s is None else sorted({record.first_ms, record.first_ms + 1000 * options.late_s})
    machines, hot_spot, retention = start_city(options, random, (graces[-1] - record.first_ms) // 1000)
    record.began, streets = now_ms(), invent_streets(random, CITY, hot_spot, 24)
    senders = Senders(machines.api, record, options.seed, options.rate, sorted(graces + to_add), hot_spot, streets, not options.no_tags)
    readers = Readers(machines.api, record, options.seed, hot_spot, retention)
    operations = Operations(machines, senders, readers, options.seed, to_add)
    operations.note_graces()
    register(readers, Map(streets, 8, random.random() < 0.3), graces)
    kafka = options.kafka and exports.KafkaExport(options.kafka, machines, readers, ["roads", "q0", "q1", "q2"])
    spawn(report_stalls, machines)
    spawn(readers.keep_changing, Random(f"streets {options.seed}"))
    time.sleep(12)
    plan = [name + random.choice(["", "", "+surge"]) for name in random.sample(DRAWN, options.faults)]
    plan.insert(random.randrange(3) if len(graces) > 1 else 0, "late_raised")
    inflict(operations, options.only.split(",") if options.only else plan + ALWAYS)
    time.sleep(12)
    senders.rate, record.ended = 0, now_ms()
    operations.note_graces()
    audit(operations, readers, whole_history=retention > 60)
    if kafka:
        kafka.read()
    machines.kill(*machines.named())
    time.sleep(1)
    record.queries, record.readings = readers.queries, senders.readings[:senders.count]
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
    parser.add_argument("--only", help="these faults, each perhaps with +no_store, +surge, +overload and +go_sender: " + ", ".join(FAULTS))
    parser.add_argument("--first-grace", type=int, default=500, help="in milliseconds")
    parser.add_argument("--late-s", type=int, help="with which the city begins")
    parser.add_argument("--rate", type=int, default=1000, help="new readings a second")
    parser.add_argument("--uplink-mbit", type=float, default=2, help="narrow, so that a surge causes loans")
    parser.add_argument("--stations", type=int, help="from 24 on, uplinks of 200 Mbit/s give hubs")
    parser.add_argument("--data-centre", action="store_true", help="a city of shards, which can grow")
    parser.add_argument("--retention-s", type=int)
    parser.add_argument("--form", choices=["auto", "compact", "panes"])
    parser.add_argument("--no-tags", action="store_true")
    parser.add_argument("--kafka", type=Path, metavar="JARS", help="also export to a broker that is run from this folder")
    parser.add_argument("--tamper", action="store_true", help="spoil the record in many ways, and fail unless each is caught")
    options = parser.parse_args()
    path = options.folder / "record.pickle"
    gc.disable()
    if not path.exists():
        if os.getpid() != 1:
            parser.error("run it under unshare, as --help shows")
        options.folder.mkdir()
        path.write_bytes(pickle.dumps(run(options)))
    archived = archived_rows(options.folder / "history")
    if options.tamper:
        return tamper.missed(path.read_bytes(), archived)
    verdict = Verdict(pickle.loads(path.read_bytes()), archived)
    verdict.report()
    return int(bool(verdict.broken))


status = main()
sys.stdout.flush()
os._exit(status)  # the senders' threads never end
