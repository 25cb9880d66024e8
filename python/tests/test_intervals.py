import pandas as pd
import pytest

import gridline
from gridline.intervals import Meter
from gridline.readings import encode_readings


def reports(every_s) -> list[dict]:
    return [
        {"vehicle": v, "time_ms": 1_800_000_000_000 + 1000 * second + v * second % 90, "lon": 5.1, "lat": 52.1, "speed_mps": 9.0}
        for second in range(300) for v in range(70) if (second + v) % every_s(v) == 0
    ]


def trucks_and_cars(vehicle: int) -> int:
    return 30 if vehicle % 7 else 1


@pytest.mark.parametrize("form", [list, pd.DataFrame])
def test_an_unequal_feed_is_warned_of_once_and_not_when_it_is_thinned(form, caplog):
    meter, feed = Meter(), form(reports(trucks_and_cars))
    for _ in range(2):
        encode_readings(feed, meter=meter)
    assert len(caplog.messages) == 1 and "Thinner(30)" in caplog.text

    kept = gridline.Thinner(30).keep(feed)
    assert type(kept) is form and set(pd.DataFrame(kept).vehicle.value_counts()) <= {10, 11}
    for equal in kept, form(reports(lambda v: 10 + 10 * (v % 2))):
        encode_readings(equal, meter=Meter())
    assert len(caplog.messages) == 1


def test_a_faulty_reading_is_not_thinned_away():
    faulty = [{"vehicle": "a"}, {"vehicle": "a", "time_ms": "noon"}, {"time_ms": 5}, {"time_ms": 6}, {"vehicle": "a", "time_ms": float("nan")}]
    assert gridline.Thinner(30).keep(faulty) == faulty


def test_a_vehicle_keeps_as_many_readings_in_whatever_order_they_come():
    def counts(readings: list[dict]) -> dict:
        return pd.DataFrame(gridline.Thinner(30).keep(readings)).drop_duplicates().vehicle.value_counts().to_dict()

    feed = reports(trucks_and_cars)
    heard_twice = [copy for i, r in enumerate(feed) for copy in (r, feed[max(0, i - 40)])]
    for readings in heard_twice, feed[::-1], feed[len(feed) // 2:] + feed[:len(feed) // 2]:
        assert counts(readings) == counts(feed)
