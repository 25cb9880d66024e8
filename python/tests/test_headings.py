import json
import time
from pathlib import Path
from typing import Any

import pandas as pd
import pytest

from gridline.headings import Filler
from gridline.readings import encode_readings

# Each step is a second, metres east and north, a speed, the stated heading, and the one that is sent. -1 is none.
VECTORS: dict[str, list[list[float]]] = json.loads((Path(__file__).parents[2] / "internal/model/track/testdata/headings.json").read_text())


def rows_of(steps: list[list[float]], vehicle: str) -> list[Any]:
    began_ms = int(time.time() - 1000) * 1000
    return [
        {"vehicle": vehicle, "time_ms": began_ms + 1000 * second, "lon": east / 111_320, "lat": north / 111_320, "speed_mps": mps,
         "heading_deg": None if stated < 0 else stated}
        for second, east, north, mps, stated, _ in steps
    ]


def headings_sent(readings: Any, filler: Filler | None) -> list[float]:
    return [json.loads(text).get("heading_deg", -1) for text in encode_readings(readings, filler).texts]


@pytest.mark.parametrize("name", VECTORS)
def test_headings_are_those_of_the_go_sender(name: str) -> None:
    filler, rows = Filler(), rows_of(VECTORS[name], "bus")
    assert [headings_sent([row], filler)[0] for row in rows] == [step[5] for step in VECTORS[name]]
    assert [row["heading_deg"] for row in rows] == [None if step[4] < 0 else step[4] for step in VECTORS[name]]


def test_a_frame_gets_the_same_headings_and_stays_as_it_is() -> None:
    frame = pd.DataFrame([row for name, steps in VECTORS.items() for row in rows_of(steps, name)])
    before = frame.copy()
    assert headings_sent(frame, Filler()) == [step[5] for steps in VECTORS.values() for step in steps]
    assert headings_sent(frame, None) == [step[4] for steps in VECTORS.values() for step in steps]
    assert frame.equals(before)


@pytest.mark.parametrize("as_frame", [False, True])
@pytest.mark.parametrize("fault", [{"lon": None}, {"lat": float("inf")}, {"speed_mps": "fast"}, {"time_ms": None}, {"vehicle": None}, {"lat": 91}])
def test_a_bad_reading_spoils_no_track(fault: dict[str, Any], as_frame: bool) -> None:
    rows = rows_of([[second, 11 * second, 0, 11, -1, 0] for second in range(30)], "bus")
    rows[10] |= fault
    assert headings_sent(pd.DataFrame(rows).drop(columns="heading_deg") if as_frame else rows, Filler()) == [-1] * 2 + [90] * 8 + [-1] + [90] * 19
