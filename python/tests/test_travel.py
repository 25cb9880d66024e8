"""Travel times and bottlenecks, from imported readings of one motorway."""

import subprocess
from pathlib import Path

import pandas as pd
import pytest
from conftest import Cluster

import gridline

ENDS = [5.10, 5.107, 5.114]


def test_a_put_keeps_what_it_does_not_give(cluster: Cluster) -> None:
    city = gridline.connect(dir=cluster.dir)
    road = {"type": "Feature", "id": "m", "geometry": {"type": "LineString", "coordinates": [[5.1, 52.1], [5.107, 52.1]]}, "properties": {"kind": "minor"}}
    streets = {"type": "FeatureCollection", "features": [road]}
    first = city.put_network("kept", streets, accuracy_m=3, left_hand=True)
    assert city.put_network("kept", streets)["version"] == first["version"]
    other = city.put_network("kept", accuracy_m=5)
    assert (other["segments"], other["accuracy_m"], other["left_hand"]) == (2, 5, True)
    city.delete_network("kept")


def test_a_morning_queue_is_found_and_costs_its_route(cluster: Cluster, program: Path, tmp_path: Path) -> None:
    city = gridline.connect(dir=cluster.dir)
    roads = [
        {"type": "Feature", "id": f"m{i}", "geometry": {"type": "LineString", "coordinates": [[a, 52.1], [b, 52.1]]},
         "properties": {"name": "Ring Road", "kind": "motorway", "one_way": True, "limit_mps": 25}}
        for i, (a, b) in enumerate(zip(ENDS, ENDS[1:]))
    ]
    city.put_network("city", {"type": "FeatureCollection", "features": roads})
    city.add_network_query("streets", "city", window_s=300, refresh_s=10)
    assert [q.segment for q in city.queries(selector="road=motorway")] == ["m0-eastbound", "m1-eastbound"]
    with pytest.raises(TypeError, match="one query or segment"):
        city.latest(city.queries("ring"))  # type: ignore[arg-type]
    day = pd.Timestamp.now("UTC").normalize() - pd.Timedelta("2D")
    times = pd.date_range(day + pd.Timedelta("6h"), periods=720, freq="30s")
    rows = [(f"{t.value}-{lon}", t.value // 10**6, lon, 52.1, 5 if t.hour == 7 else 25, 90) for t in times for lon in (5.103, 5.11)]
    pd.DataFrame(rows, columns=["vehicle", "t_ms", "lon", "lat", "speed_mps", "heading_deg"]).to_csv(tmp_path / "readings.csv", index=False)
    subprocess.run([program, "history", "import", "readings.csv"], cwd=tmp_path, check=True)

    trip = (5.10, 52.1), "m1-eastbound"
    assert city.route(*trip, via=[(5.105, 52.1)])["segments"] == ["m0-eastbound", "m1-eastbound"]
    now = city.travel_time(segments=["m0-eastbound"])
    assert pd.isna(now.estimate_s) and now.reason in ("no_data", "few_readings") and now.free_flow_s == pytest.approx(19.1, abs=0.1)
    hours = city.travel_times(*trip, start=day + pd.Timedelta("5h"), end=day + pd.Timedelta("9h"), step="1h")
    assert list(hours.reason) == ["no_data", "", "", ""] and list(hours.travel_time_index[1:]) == [1, 5, 1] and hours.start[2].hour == 7
    rush = city.travel_times(*trip, start=day, end=day + pd.Timedelta("12h"), step="1h", hours="7-8")
    assert list(rush.travel_time_index) == [5]
    with pytest.raises(TypeError, match="huors"):
        city.travel_times(*trip, start=day, huors="7-8")  # type: ignore[call-arg]
    whole = city.reliability(*trip, start=day, end=day + pd.Timedelta("12h")).loc["all"]
    assert (whole.quarter_hours, whole.planning_time_index, whole.without) == (24, 5, {"no_data": 24})
    past = city.bottlenecks(start=day, end=day + pd.Timedelta("12h"))
    assert past[["head", "duration_s", "events", "speed_kmh"]].values.tolist() == [["m1-eastbound", 3600, 1, 18]] and past.attrs["covered"] == 0.5
    none = city.bottlenecks()
    assert none.empty and list(none.columns) == list(past.columns)
    with pytest.raises(TypeError):
        city.route(*trip, via="Ring Road")
