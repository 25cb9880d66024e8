"""Has the product's own Go sender send a file. It is busy enough to route each reading to its writer."""

import csv
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import numpy
import pyarrow
from cutoffs.machines import Machines
from cutoffs.record import SAVED_AT_SOME_AGE, STATUSES, TAGS, UNKNOWN, Batch
from cutoffs.senders import Senders
from pyarrow import parquet
from wire import CLASSES, now_ms

RATE, SECONDS = 12_000, 40


@contextmanager
def replay(machines: Machines, senders: Senders) -> Iterator[None]:
    """Each reading has a vehicle of its own, so that the sender fills in no heading. The command lists those that were not saved."""
    origin = now_ms() // 1000 * 1000 + 4000
    numbers = senders.make(origin + senders.draw.integers(0, 1000 * SECONDS, RATE * SECONDS))
    senders.readings["vehicle"][numbers] = numbers + 1_000_000
    readings, file, unsaved = senders.readings[numbers], machines.folder / "replay.parquet", machines.folder / f"unsaved-{origin}.csv"
    columns = {"vehicle": readings["vehicle"], "t_ms": readings["time"] - origin, "lon": readings["x"] / 1e7, "lat": readings["y"] / 1e7,
               "speed_mps": readings["speed"] / 100, "heading_deg": pyarrow.array(readings["heading"].copy(), mask=readings["heading"] < 0),
               "class": numpy.array(CLASSES)[readings["kind"]], "tag": numpy.array(TAGS)[readings["tag"]]}
    parquet.write_table(pyarrow.table(columns), file)
    sender = subprocess.Popen([machines.program, "load", "--replay", file, "--origin-ms", str(origin), "--unsaved", unsaved, "--api", ",".join(machines.api.gateways)],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    yield
    machines.note("the Go sender said:", sender.communicate()[0][-600:])
    statuses = numpy.full(len(numbers), SAVED_AT_SOME_AGE, numpy.int16)
    with open(unsaved) as rows:
        for row in csv.DictReader(rows):
            statuses[int(row["vehicle"]) - 1_000_000 - numbers[0]] = STATUSES.get(row["status"], UNKNOWN)
    senders.record.batches.append(Batch("the Go sender", origin, now_ms(), numbers, statuses))
