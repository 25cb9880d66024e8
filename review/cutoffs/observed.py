"""Holds what answers say that they observed against the readings that senders offered in time, and that do not count."""

from functools import cache

import numpy
from cutoffs.ledger import COUNTED_WITHIN_MS, Ledger
from cutoffs.record import CITY
from cutoffs.tally import Tally
from cutoffs.truth import Place, Truth

# A sender may have picked a station that had only just failed, or have stalled itself. So a few readings prove nothing.
LEAST_LACKING, LEAST_SHARE = 10, 0.05


def offered_of(ledger: Ledger) -> Truth:
    """The readings that were first sent well within their late_s. Each is offered from the cut-off `latest`, and may count from `soonest`."""
    sealed = 1000 * ledger.second + 1000
    offered = numpy.maximum(ledger.first_sent, ledger.readings["time"]) + COUNTED_WITHIN_MS
    rows = numpy.flatnonzero(offered <= sealed + ledger.tally.last_grace(ledger.second))
    rows = rows[ledger.second[rows].argsort(kind="stable")]
    table = {name: ledger.readings[name][rows] for name in ("x", "y", "speed", "heading", "kind", "tag")}
    soonest = sealed[rows] + ledger.record.first_ms + 1000 * ledger.soonest[rows].astype(int)
    return Truth(table | {"second": ledger.second[rows], "soonest": soonest, "latest": offered[rows]}, ledger.record.maps)


def check_observed(tally: Tally, offered: Truth, query: dict, heard: list[tuple[str, int, dict]]) -> None:
    """Tests each of one query's answers that lacks offered readings."""
    start, end = min(answer["start_ms"] for *_, answer in heard), max(answer["end_ms"] for *_, answer in heard)
    chosen = offered.select(query, start, end, query.get("tags"))

    @cache
    def place(segment: str | None, version: str | None) -> Place:
        return Place(offered, chosen if segment is None else chosen[offered.matches[version][0][chosen] == offered.names[segment]], version)

    for source, at, answer in heard:
        own = place(answer.get("segment"), answer.get("network_version"))
        rows, _ = own.counted(answer)
        lacks = own.soonest[rows] > answer["cutoff_ms"]
        if lacks.sum() < max(LEAST_LACKING, LEAST_SHARE * len(rows)):
            continue
        silent, told = bool(answer.get("silent_stations")), f"lacks {lacks.sum()} of {len(rows)} offered readings"
        tally.test("O1", bool(answer.get("doubt")) if not answer.get("count") else answer["observed"] < 1 or silent, at, source, told, answer)
        if not silent and ("segment" in answer or query.get("box") == CITY):  # Elsewhere, readings may be in a small part of the area.
            seconds = own.second[rows] - answer["start_ms"] // 1000
            in_second, lacking = numpy.bincount(seconds), numpy.bincount(seconds, lacks)
            lost = 1000 * numpy.count_nonzero((in_second >= LEAST_LACKING) & (lacking == in_second)) / (answer["end_ms"] - answer["start_ms"])
            tally.test("O2", answer["observed"] <= 1 - lost + 1e-6, at, source, f"{lost:.3f} of its seconds are lost", answer)
