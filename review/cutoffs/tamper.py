"""Shows that the verdict can fail: each function spoils one thing in a record or in the archive's rows, and names the promise that must break."""

import pickle
from collections.abc import Callable

import numpy
from cutoffs.record import LATE, SHED, Record
from cutoffs.verdict import Verdict

Spoiler = Callable[[Record, numpy.ndarray], numpy.ndarray | None]


def find(record: Record, source: str, *having: str) -> int:
    """Returns the place of an answer with numbers, in the middle of the run. It is a segment's only if that is asked for."""
    fit = [i for i, (by, _, _, answer) in enumerate(record.answers)
           if by.startswith(source) and answer["status"] == "ok" and all(map(answer.get, having)) and ("segment" in answer) == ("segment" in having)]
    return fit[len(fit) // 2]


def add(source: str, field: str, amount: float, *having: str) -> Spoiler:
    def spoil(record: Record, _: numpy.ndarray) -> None:
        record.answers[find(record, source, field, *having)][3][field] += amount

    return spoil


def shift_a_percentile(record: Record, _: numpy.ndarray) -> None:
    value = record.answers[find(record, "history", "segment")][3]["values"][0]
    value["speed_mps"] = value["low_mps"] = value["high_mps"] = 39.99


def drop_a_row(record: Record, _: numpy.ndarray) -> None:
    del record.answers[find(record, "live roaming", "segment", "rows_left")]


def repeat_an_answer(record: Record, _: numpy.ndarray) -> None:
    at = next(i for i, (source, _, query, _) in enumerate(record.answers) if source.startswith("live") and "box" in query)
    record.answers.insert(at, record.answers[at])


def say_otherwise(status: Callable[[int], int], of_all_copies: bool = False) -> Spoiler:
    def spoil(record: Record, _: numpy.ndarray) -> None:
        batch = next(batch for batch in record.batches[len(record.batches) // 2:] if (batch.statuses > 0).any())
        number, age = batch.numbers[batch.statuses > 0][:1], batch.statuses[batch.statuses > 0][0]
        record.batches.append(batch._replace(numbers=number, statuses=numpy.array([status(age)], numpy.int16)))
        for other in record.batches if of_all_copies else ():
            other.statuses[other.numbers == number] = status(age)

    return spoil


def hide_the_outages(record: Record, _: numpy.ndarray) -> None:
    """It needs a run in which some group could save nothing for a while."""
    for *_, answer in record.answers:
        if "observed" in answer:
            answer.update(observed=1, silent_stations=0, doubt=[])


def change_a_row(field: str) -> Spoiler:
    def spoil(_: Record, rows: numpy.ndarray) -> None:
        rows[field][0] = not rows[field][0]

    return spoil


SPOILERS: dict[str, tuple[str, Spoiler]] = {
    "a live count is one more": ("G3", add("live", "count", 1)),
    "a segment's count is one less": ("N2", add("live", "count", -1, "segment")),
    "a segment's count in history": ("N2", add("history", "count", 1, "segment")),
    "a segment's count in the archive": ("N2", add("archive", "count", 1, "segment")),
    "close calls": ("N3", add("live", "close_calls", 1, "segment")),
    "unmatched": ("N3", add("live", "unmatched", 1, "segment")),
    "without a tag": ("N4", add("live", "without_tag", 1)),
    "a mean": ("A7", add("ask", "mean_mps", 0.002)),
    "a cut-off": ("G4", add("live", "cutoff_ms", 1000)),
    "a percentile": ("A2", shift_a_percentile),
    "all is called observed": ("O1", hide_the_outages),
    "a window lacks a segment": ("N1", drop_a_row),
    "a window comes twice": ("S1", repeat_an_answer),
    "a saved reading is called late": ("G1", say_otherwise(lambda _: LATE)),
    "a repeat gets another age": ("G1", say_otherwise(lambda age: age - 1)),
    "a reading that was only shed is counted": ("V1", say_otherwise(lambda _: SHED, of_all_copies=True)),
    "the archive lacks a row": ("V1", lambda _, rows: rows[1:]),
    "the archive has a row twice": ("V1", lambda _, rows: numpy.append(rows, rows[:1])),
    "the archive has another tag": ("V2", change_a_row("tag")),
    "a row is marked for no reason": ("V4", change_a_row("may_repeat")),
}


def missed(pickled: bytes, archived: numpy.ndarray) -> int:
    """Returns how many spoilings went unnoticed."""
    before, count = Verdict(pickle.loads(pickled), archived).failed, 0
    for name, (promise, spoil) in SPOILERS.items():
        record, rows = pickle.loads(pickled), archived.copy()
        spoilt = spoil(record, rows)
        caught = Verdict(record, rows if spoilt is None else spoilt).failed[promise] > before[promise]
        print("caught" if caught else "MISSED", promise, name, flush=True)
        count += not caught
    return count
