"""What a run writes down, and the city that it runs in."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy
from cutoffs.roads import Map

WEST, SOUTH, EAST, NORTH = CITY = 50_000_000, 520_000_000, 50_600_000, 520_400_000
BIN_MS, HORIZON_MS = 5000, 30_000
TAGS = ["", "550", "550n", "acme:bus-7.a", "z_"]
READING = numpy.dtype([("vehicle", "<u8"), ("time", "<i8"), ("x", "<i4"), ("y", "<i4"), ("speed", "<u2"), ("heading", "<i2"), ("kind", "u1"), ("tag", "u1")])

# A reading's status is its age in seconds if it was saved, and otherwise one of these. The first six are the stream's codes, negated.
LATE, EARLY, INVALID, UNKNOWN, EXPIRED, SHED, SAVED_AT_SOME_AGE, MALFORMED = range(-1, -9, -1)
STATUSES = {"late": LATE, "early": EARLY, "invalid": INVALID, "unknown": UNKNOWN, "expired": EXPIRED, "shed": SHED}


class Batch(NamedTuple):
    station: str
    sent: int
    acked: int
    numbers: numpy.ndarray  # rows of Record.readings
    statuses: numpy.ndarray


class Fault(NamedTuple):
    name: str
    since: int
    until: int  # when all nodes were healthy again
    seamless: bool = False  # it may cost no window its numbers


@dataclass
class Record:
    first_ms: int  # the first grace
    began: int = 0
    ended: int = 0
    lossy: bool = False  # several disks of a group were lost, so windows may stay incomplete
    given_up: list[tuple[int, int]] = field(default_factory=list)  # when two members died, and when the operator had given them up
    readings: numpy.ndarray | None = None  # as they were first sent
    maps: dict[str, Map] = field(default_factory=dict)  # by version, the oldest first
    queries: dict[str, dict] = field(default_factory=dict)  # the standing ones, by name
    batches: list[Batch] = field(default_factory=list)
    answers: list[tuple[str, int, dict, dict]] = field(default_factory=list)  # source, when received, query, answer
    faults: list[Fault] = field(default_factory=list)
    graces: list[dict] = field(default_factory=list)  # the first grace, and that plus each late_s, as /v1/graces last stated them
    demands: list[tuple[str, bool, int, str]] = field(default_factory=list)  # promise, whether it was kept, when, what

    def may_lack(self, start: int, end: int) -> bool:
        """Whether lost disks may have had readings of a period: those of their last seconds, which can be as old as late_s."""
        reach = max(grace["grace_ms"] for grace in self.graces) + 5000
        return self.lossy or any(start < given_up and died - reach < end for died, given_up in self.given_up)


def spawn(work: Callable, *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()
