"""The stream of columns drops the same repeats as the stream of events."""

import random
from collections import defaultdict

import pyarrow as pa
import pytest

from gridline.frames import _Positions
from gridline.subscription import RELABELLED, Position

SCHEMA = pa.schema({"query": pa.string(), "generation": pa.uint64(), "status": pa.string(), "end_ms": pa.int64(), "first_end_ms": pa.int64(), "reason": pa.string()})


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
                    "end_ms": 1000 * end, "first_end_ms": 1000 * (end - 3) if gap else None, "reason": RELABELLED if gap and end % 2 else None,
                })
        got = together.advance(pa.RecordBatch.from_pylist(rows, SCHEMA), stated).to_pylist()
        assert got == [row for row in rows if apart[row["query"]].advance(row, stated)]
        assert together.last_windows() == {query: position.last for query, position in apart.items()}
