"""The stream of columns drops the same repeats as the stream of events."""

import random
from collections import defaultdict

import pyarrow as pa
import pytest

from gridline.frames import _Positions
from gridline.subscription import Position

SCHEMA = pa.schema({"query": pa.string(), "generation": pa.uint64(), "status": pa.string(), "end_ms": pa.int64(), "first_end_ms": pa.int64(), "reason": pa.string()})
SEGMENTS = pa.schema({"segment": pa.string(), "network_version": pa.string(), "rows_left": pa.int32()})
WHOLE = pa.unify_schemas([SCHEMA, SEGMENTS])


@pytest.mark.parametrize("seed", range(20))
def test_a_batch_loses_the_rows_that_would_be_dropped_one_by_one(seed: int) -> None:
    draw = random.Random(seed)
    together, apart = _Positions(), defaultdict(Position)
    for turn in range(40):
        rows, stated = [], draw.random() < 0.5
        for end in range(turn + draw.randint(5, 9), turn + 10):
            for query in draw.sample(range(turn + 3), 3):
                gap = not any(row["query"] == str(query) for row in rows) and draw.random() < 0.3
                rows.append({
                    "query": str(query), "generation": 5 if query % 4 else draw.choice([4, 5, 5, 6]), "status": "gap" if gap else "ok",
                    "end_ms": 1000 * end, "first_end_ms": 1000 * (end - 3) if gap else None, "reason": "relabelled" if gap and end % 2 else None,
                })
        if turn % 3 == 0:
            together.begin_stream()
            caught_up = set()
        got, wanted = together.advance(pa.RecordBatch.from_pylist(rows, WHOLE), stated).select(SCHEMA.names).to_pylist(), []
        for row in rows:
            if apart[row["query"]].advance(row, stated or row["query"] in caught_up):
                caught_up.add(row["query"])
                wanted.append(row)
        assert got == wanted
        assert together.last_windows() == {query: position.last for query, position in apart.items()}


def test_a_networks_stream_without_positions_goes_by_its_gateway_only_once_it_has_caught_up() -> None:
    positions = _Positions()

    def is_new(generation: int, end_ms: int) -> bool:
        row = {"query": "roads", "generation": generation, "status": "ok", "end_ms": end_ms, "segment": "s", "network_version": "v", "rows_left": 0}
        return positions.advance(pa.RecordBatch.from_pylist([row], WHOLE), False).num_rows == 1

    assert [is_new(1, 4000), is_new(2, 3000)] == [True, True]
    positions.begin_stream()
    assert [is_new(3, 3000), is_new(3, 6000)] == [False, True]


@pytest.mark.parametrize("seed", range(20))
def test_each_segment_gets_each_window_once_wherever_a_stream_is_cut(seed: int) -> None:
    draw, segments = random.Random(seed), 5
    together, apart, windows = _Positions(), Position(), defaultdict(list)
    while (read_ms := apart.last[1]) < 10_000:
        rows = []
        while len(rows) < 12:
            first_ms, read_ms = read_ms + 1000, read_ms + draw.choice([1000, 1000, 3000])
            gap = read_ms > first_ms
            rows += [{
                "query": "roads", "generation": 5, "status": "gap" if gap else "ok", "end_ms": read_ms, "first_end_ms": first_ms if gap else None,
                "reason": None, "segment": f"s{left}", "network_version": "v", "rows_left": left,
            } for left in reversed(range(segments))]
        rows = rows[:draw.randint(1, 12)]
        got = together.advance(pa.RecordBatch.from_pylist(rows, WHOLE), True).to_pylist()
        assert got == [row for row in rows if apart.is_new(row, True)]
        assert together.last_windows() == {"roads": apart.last}
        for row in got:
            windows[row["segment"]] += range(row["first_end_ms"] or row["end_ms"], row["end_ms"] + 1, 1000)
    assert len(windows) == segments
    assert all(ends == list(range(1000, ends[-1] + 1, 1000)) and ends[-1] >= 10_000 for ends in windows.values())
