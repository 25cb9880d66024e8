"""Counts the tests of each promise, and knows which faults and graces held when."""

from collections import Counter, defaultdict

import numpy
from cutoffs.record import Fault, Record

SETTLING_MS = 8000


class Tally:
    def __init__(self, record: Record) -> None:
        self.record, self.tried, self.failed, self.broken, self.figures = record, Counter(), Counter(), defaultdict(list), Counter()

    def test(self, promise: str, kept: bool, at: int, *evidence: object) -> None:
        self.tried[promise] += 1
        if not kept:
            self.failed[promise] += 1
            self.broken[promise].append((at, evidence))

    def last_grace(self, second: int | numpy.ndarray, stated_by: str = "from_ms") -> numpy.ndarray:
        """With "partly_from_ms", that may be one which only some groups are stated to have."""
        last = self.record.first_ms
        for grace in self.record.graces:
            last = numpy.maximum(last, grace["grace_ms"] * (min(grace.get("from_ms", 0), grace.get(stated_by, 1 << 62)) <= second * 1000))
        return last

    def faults_in(self, start: int, end: int) -> list[Fault]:
        return [fault for fault in self.record.faults if fault.since < end and start < fault.until + SETTLING_MS]

    def calm(self, start: int, end: int, word: str = "") -> bool:
        return not any(word in fault.name for fault in self.faults_in(start, end))

    def during(self, at: int) -> str:
        return next((f"{fault.name} at {fault.since}" for fault in reversed(self.record.faults) if fault.since <= at), "the start")

    def report(self) -> None:
        print(dict(sorted(self.figures.items())))
        print("held:", ", ".join(f"{promise} ({count:,})" for promise, count in sorted(self.tried.items()) if promise not in self.broken))
        for promise, breaks in sorted(self.broken.items()):
            print(f"{promise} BROKEN: {self.failed[promise]:,} of {self.tried[promise]:,}")
            by_fault = defaultdict(list)
            for at, evidence in sorted(breaks, key=lambda one: one[0]):
                by_fault[self.during(at)].append((at, evidence))
            for name, some in by_fault.items():
                print(f"    {len(some)} after {name}, as at {some[0][0]}:", " ".join(map(str, some[0][1]))[:900])
