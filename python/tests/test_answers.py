"""What an answer says of the traffic that its speeds do not show."""

from typing import Any

from gridline.answers import Answer, to_frame


def answer(status: str, **fields: Any) -> Answer:
    return Answer.from_json({"query": "q", "status": status, "generation": 1, "start_ms": 0, "end_ms": 1000, "epsilon": 0, "area": {"bbox": [0, 0, 1, 1]}, **fields})


def test_a_standstill_is_told_from_an_empty_road() -> None:
    assert answer("empty", observed=1, count=30, standing=1).standstill
    assert answer("ok", observed=1, count=20, standing=0.9).standstill
    assert not answer("ok", observed=1, count=20, standing=0.85).standstill
    assert not answer("empty", observed=1, count=0, standing=0).standstill
    assert not answer("empty", observed=1, count=30, standing=1, doubt=["mixed"]).standstill


def test_counts_that_are_left_out_are_zero_only_in_a_complete_answer() -> None:
    table = to_frame([answer("empty", observed=0, count=0, refused=600), answer("withheld", observed=1, silent_stations=2), answer("incomplete", covered=0.5)])
    assert table[["refused", "silent_stations"]].fillna(-1).to_numpy().tolist() == [[600, 0], [0, 2], [-1, -1]]
