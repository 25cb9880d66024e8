"""The package against a real cluster."""

import gc
import signal
import subprocess
import threading
import time

import geopandas
import pandas as pd
import pytest
import shapely
from conftest import BOX, Cluster, wait_until

import gridline


def vehicles(count, **fields):
    now = int(time.time() * 1000)
    return [{"vehicle": n, "time_ms": now, "lon": 5.06 + n % 100 / 1000, "lat": 52.09, "speed_mps": n % 100 / 4, **fields} for n in range(count)]


def count_all(city):
    end = pd.Timestamp.now("UTC").ceil("s")
    time.sleep(9)
    answer = city.ask(BOX, end=end, window_s=600, patience_s=120)
    assert answer.status == "ok"
    return answer.count


def test_labels_are_changed_one_by_one_and_choose_queries(city):
    city.add_query("ring", BOX, labels={"road": "primary", "district": "Süd, alt"})
    city.add_query("lane", BOX, labels={"road": "minor"})
    assert [q.id for q in city.queries(selector='district="Süd, alt"')] == ["ring"]
    assert city.change_query("ring", labels={"district": "", "team": "roads"}).labels == {"road": "primary", "team": "roads"}
    assert {a.query for a in city.watch(selector="road=minor", count=3)} == {"lane"}
    with city.watch_frames(selector="road!=minor,team=roads") as frames:
        assert set(next(frames)["query"]) == {"ring"}


def test_a_geometry_collection_is_an_area_or_a_road(city):
    squares = shapely.GeometryCollection([shapely.box(5.06, 52.06, 5.07, 52.07), shapely.box(5.08, 52.06, 5.09, 52.07)])
    lines = shapely.GeometryCollection([shapely.LineString([(5.06, 52.09, 3), (5.07, 52.09, 4)])])
    added = [city.add_query("squares", squares), *city.add_queries(geopandas.GeoDataFrame({"width_m": [30]}, index=["lines"], geometry=[lines]))]
    try:
        assert [shapely.geometry.shape(query).geom_type for query in added] == ["MultiPolygon", "MultiLineString"]
    finally:
        for query in added:
            city.delete_query(query.id)


@pytest.fixture
def in_helsinki():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "EET-2")
        time.tzset()
        yield
    time.tzset()


def test_a_time_without_a_zone_is_refused_where_it_would_be_misread(city, in_helsinki):
    local = pd.Timestamp.now() - pd.Timedelta(minutes=2)
    box = 5.06, 52.06, 5.07, 52.07
    for call in (lambda: city.watch(after=local), lambda: city.watch_frames(after=local), lambda: city.ask(box, end=local), lambda: city.audit(local)):
        with pytest.raises(ValueError, match="no time zone"):
            call()
    city.watch(after=local.to_pydatetime().astimezone()).close()
    city.watch_frames(after=local, tz="Etc/GMT-2").close()


def test_a_shapefile_in_metres_becomes_queries_whose_answers_make_a_table(city, tmp_path):
    shapes = [shapely.box(5.05, 52.05, 5.1095, 52.13), shapely.box(5.1095, 52.05, 5.17, 52.07)]
    places = geopandas.GeoDataFrame({"code": ["west", "quiet/.."], "name": ["Westkwartier", None]}, geometry=shapes, crs="EPSG:4326")
    places.to_crs("EPSG:28992").to_file(tmp_path / "districts.shp")
    settings = {"quantiles": [0.5], "epsilon": 0, "window_s": 600, "patience_s": 120}
    districts = city.add_queries(tmp_path / "districts.shp", id_column="code", name_column="name", **settings)
    road = city.add_query("road", shapely.LineString([(5.055, 52.09, 3), (5.165, 52.09, 4)]), width_m=30, **settings)
    assert [q.id for q in city.queries("westkwartier")] == ["west"]
    assert city.change_query("road", name="Ring").name == "Ring"
    assert city.query("quiet/..").first_end == districts[1].first_end
    assert shapely.geometry.shape(city.query("west")).symmetric_difference(shapes[0]).area < 1e-7

    table = pd.DataFrame(vehicles(102))
    table.loc[100, "speed_mps"] = float("nan")
    table.loc[101, "lon"] = 0
    with city.sender() as sender:
        outcome = sender.send(table)
    assert outcome.counts == {"saved": 100, "invalid": 2}
    assert outcome.details[100].startswith("speed_mps") and "outside" in outcome.details[101]

    sent = pd.Timestamp(table.time_ms[0], unit="ms", tz="UTC")
    newest = {}
    with city.watch(*districts, road) as answers:
        while len(newest) < 3:
            if (answer := next(answers)).end > sent:
                newest[answer.query] = answer
    frame = gridline.to_frame(newest.values(), tz="Europe/Amsterdam").set_index("query")
    assert frame["count"].to_dict() == {"west": 50, "quiet/..": 0, "road": 100}
    assert frame.p50_kmh["west"] == pytest.approx(6 * 3.6) and pd.isna(frame.p50_kmh["quiet/.."])
    assert frame.end["west"] == newest["west"].end and str(frame.end.dt.tz) == "Europe/Amsterdam"
    assert city.latest("road").values[0.5].speed_mps == 12.25
    assert 25 <= frame.vehicles["west"] <= 50 and pd.isna(frame.vehicles["quiet/.."])
    assert frame.p50_kmh_sampling_low["west"] < frame.p50_low_kmh["west"] <= frame.p50_high_kmh["west"] < frame.p50_kmh_sampling_high["west"]
    with city.watch_frames(*districts, road, after=sent) as frames:
        streamed = next(batch[mine] for batch in frames if (mine := (batch["query"] == "west") & (batch.end == frame.end["west"])).any())
    sampled = ["vehicles", *(name for name in frame.columns if "sampling" in name)]
    assert streamed[sampled].iloc[0].tolist() == pytest.approx(frame.loc["west", sampled].tolist())


def test_errors_carry_the_explanation(city, cluster):
    city.add_query("a", BOX)
    with pytest.raises(gridline.Conflict):
        city.add_query("a", BOX, window_s=5)
    with pytest.raises(gridline.Invalid, match="quantiles") as refusal:
        city.add_query("b", BOX, quantiles=[85])
    assert refusal.value.status == 422 and any(name.startswith("quantiles") for name in refusal.value.fields)
    with pytest.raises(gridline.Invalid, match="windows_s"):
        city.add_query("b", BOX, windows_s=5)
    with pytest.raises(gridline.NotFound, match="typo"):
        city.watch("typo")
    with pytest.raises(gridline.NotAllowed):
        gridline.connect(dir=cluster.dir, token="wrong").queries()
    with pytest.raises(gridline.NotAllowed), gridline.connect(dir=cluster.dir).sender() as sender:
        sender._settings["headers"]["Authorization"] = "Bearer wrong"
        sender.send(vehicles(1))
    with pytest.raises(gridline.Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
        gridline.connect(cluster.manifest["api"]).queries()


def test_a_subscription_misses_and_repeats_nothing_when_gateways_hang_and_die(city, cluster):
    queries = [city.add_query(name, BOX, window_s=1, patience_s=120) for name in "ab"]
    first, second = cluster.manifest["api"]
    ends = {query.id: [] for query in queries}
    answers = city.watch(*queries, after=min(query.first_end for query in queries) - pd.Timedelta("1s"))

    def take(count):
        for _, answer in zip(range(count), answers):
            assert answer.status == "empty"
            ends[answer.query].append(answer.end)

    take(3)
    cluster.signal(first, signal.SIGSTOP)
    try:
        take(10)
    finally:
        cluster.signal(first, signal.SIGCONT)
    cluster.signal(second, signal.SIGKILL)
    take(10)
    for query in queries:
        assert ends[query.id] == list(pd.date_range(query.first_end, periods=len(ends[query.id]), freq="s"))
        city.delete_query(query.id)
    assert len(list(answers)) < 1000  # it ends


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_what_a_sender_calls_saved_is_counted_once_when_its_station_fails(city, cluster, fault):
    station = city.request("GET", "/v1/city")["stations"][0]["url"]
    with city.sender() as sender:
        sent = []
        try:
            for n in range(40):
                sent.append(sender.submit(vehicles(200)))
                if n == 10:
                    cluster.signal(station, fault)
                time.sleep(0.1)
            wait_until(lambda: all(outcome.done() for outcome in sent))
        finally:
            if fault == signal.SIGSTOP:
                cluster.signal(station, signal.SIGCONT)
    statuses = [status for outcome in sent for status in outcome.result().statuses]
    assert set(statuses) <= {"saved", "late", "shed"}
    assert "saved" in statuses[4000:]
    assert count_all(city) == statuses.count("saved")


def test_a_sender_learns_of_a_raise_of_late_s_and_a_query_waits_for_it(city):
    with city.sender() as sender:
        wait_until(lambda: "from_ms" in city.request("POST", "/v1/late", {"late_s": 12}))
        grace = city.request("GET", "/v1/late")
        city.add_query("patient", BOX, window_s=60, refresh_s=1, patience_s=120, grace_ms=20_000)
        wait_until(lambda: time.time() > grace["from_ms"] / 1000 + 10)
        outcome = sender.send(vehicles(1, time_ms=grace.get("partly_from_ms", grace["from_ms"]) - 1) + vehicles(1, time_ms=grace["from_ms"]))
    assert (outcome.statuses, outcome.delayed) == (["late", "saved"], {1: 20_000})
    assert grace["from_ms"] + 10_000 <= outcome.counted_from_ms[1] <= 1000 * time.time() + 2000
    with city.watch("patient") as answers:
        first = next(a for a in answers if a.count)
    assert (first.count, first.final, first.cutoff.timestamp()) == (1, True, grace["from_ms"] / 1000 + 21)


def test_a_place_that_nobody_watched_can_be_asked_about_and_given_its_past(city, cluster, program, tmp_path):
    start = pd.Timestamp.now("UTC").floor("h") - pd.Timedelta(days=2)
    times = pd.date_range(start, periods=120, freq="min")
    pd.DataFrame({"vehicle": 1, "time": times, "lon": 5.1, "lat": 52.1, "speed_mps": [10] * 60 + [5] * 60}).to_csv(tmp_path / "old.csv", index=False)
    subprocess.run([program, "history", "import", tmp_path / "old.csv", "--dir", cluster.dir], check=True)
    period = start, start + pd.Timedelta(hours=2)
    table = city.ask_period(BOX, *period, step="1h", quantiles=[0.5], unit="mps")
    assert table[["count", "p50_mps"]].values.tolist() == [[60, 10], [60, 5]]
    city.add_query("town", BOX, backfill_from=start)
    wait_until(lambda: city.history("town", *period)["status"].tolist() == ["ok"])
    assert city.history("town", *period)["count"].tolist() == [120]


def test_frames_have_what_answers_have_though_gateways_hang_and_die(city: gridline.Client, cluster: Cluster) -> None:
    queries = [
        city.add_query("plain", BOX, window_s=60, patience_s=120, quantiles=[0.5, 0.85], thresholds_mps=[0, 13.89], epsilon=0),
        city.add_query("other", BOX, window_s=60, patience_s=120, quantiles=[0.85, 0.99], min_speed_mps=1),
        city.add_query("withheld", BOX, window_s=60, patience_s=120, min_count=10**6),
    ]
    after = min(query.first_end for query in queries) - pd.Timedelta("1s")
    first, second = cluster.manifest["api"]
    frames, taken = city.watch_frames(*queries, after=after, unit="mph", tz="Asia/Kolkata"), []
    with city.sender() as sender:
        sender.send(vehicles(100))

    def take_until_now() -> None:
        now = pd.Timestamp.now("UTC")
        while not taken or taken[-1].end.max() <= now:
            taken.append(next(frames))

    take_until_now()
    cluster.signal(first, signal.SIGSTOP)
    try:
        take_until_now()
    finally:
        cluster.signal(first, signal.SIGCONT)
    cluster.signal(second, signal.SIGKILL)
    take_until_now()
    table = pd.concat(taken)
    assert {"ok", "withheld"} <= set(table.status)
    for query in queries:
        got = table[table["query"] == query.id].reset_index(drop=True)
        want = gridline.to_frame(city.watch(query, after=after, count=len(got)), unit="mph", tz="Asia/Kolkata")
        pd.testing.assert_frame_equal(got[want.columns], want, check_exact=True)
        area = got.filter(like="area_")
        stated = city.request("GET", f"/v1/queries/{query.id}/latest")["area"]
        assert (area == [stated["digest"], *stated["bbox"]]).all(axis=None)
        assert got.drop(columns=[*want.columns, *area.columns, "generation"]).isna().all(axis=None)
        city.delete_query(query.id)
    assert len(list(frames)) < 1000  # it ends


def test_the_worst_roads_are_a_table(city):
    none = city.worst(search="ranked")
    roads = [city.add_query(f"ranked-{limit}", BOX, name=f"Limit {limit}", limit_mps=limit, window_s=60) for limit in (10, 20)]
    with city.sender() as sender, city.watch(*roads) as answers:
        while len(worst := city.worst(search="ranked")) < 2:
            sender.send(pd.DataFrame(vehicles(100)))
            next(answers)
    assert list(worst.name) == ["Limit 20", "Limit 10"] and list(worst.limit_kmh) == [72, 36]
    assert list(worst.share_of_limit) == pytest.approx(list(worst.mean_kmh / worst.limit_kmh))
    assert "Limit 10" in set(city.worst(1000).name)
    assert list(worst.delay) == sorted(worst.delay, reverse=True) and worst.attrs["total"] == 2 and not worst.thin.any()
    assert list(city.worst(search="ranked", order="share_of_limit").name) == ["Limit 20", "Limit 10"]
    yesterday = pd.Timestamp.now("UTC").floor("D") - pd.Timedelta("1D")
    past = city.worst(search="ranked", start=yesterday, end=yesterday + pd.Timedelta("1D"), hours="7-10")
    assert past.empty and past.attrs["left_out"]["no_data"] == 2
    assert none.empty and set(none.columns) <= set(worst.columns)


def test_an_audit_log_that_lacks_entries_comes_with_a_warning(city, monkeypatch):
    entry = {"number": 7, "time_ms": 0, "by": "ann", "action": "query.create"}
    monkeypatch.setattr(city, "request", lambda *_, **__: {"entries": [entry], "more": False, "incomplete": True})
    with pytest.warns(UserWarning, match="left out"):
        assert list(city.audit().number) == [7]


def test_a_subscription_that_was_left_can_be_collected_during_another_call(city):
    city.add_query("left", BOX)
    gc.collect()
    answers = city.watch("left")
    next(answers)
    collection = threading.Thread(target=gc.collect, daemon=True)
    with city._gateways.http._transport._pool._optional_thread_lock:  # as each request takes it
        del answers
        collection.start()
        collection.join(20)
        assert not collection.is_alive()
    city.delete_query("left")


def test_the_audit_log_is_a_table(city):
    assert city.audit(subject="audited").empty
    city.add_query("audited", BOX)
    city.delete_query("audited")
    assert list(city.audit(subject="audited").action) == ["query.create", "query.delete"]


def test_dates_and_tables_are_in_the_citys_zone(city):
    assert city.time_zone() is None
    city.request("PUT", "/v1/time-zone", {"time_zone": "America/Chicago"})
    city.add_query("q", BOX)
    day = (pd.Timestamp.now("America/Chicago") - pd.Timedelta(days=3)).strftime("%Y-%m-%d")
    for tz, zone in (None, "America/Chicago"), ("UTC", "UTC"):
        start = city.history("q", day, f"{day} 12:00", tz=tz).start[0]
        assert start == pd.Timestamp(day, tz=zone) and str(start.tz) == zone
    end = pd.Timestamp.now("UTC").floor("s").tz_convert("America/Chicago") - pd.Timedelta(seconds=20)
    assert city.ask(BOX, end=end.strftime("%Y-%m-%d %H:%M:%S")).end == end
