"""The sender's manners, against stations whose replies the tests choose."""

import asyncio
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import httpx
import pandas as pd
import pytest

import gridline


@pytest.fixture
def station():
    """Starts a station that gives each reading the status, or the grace_ms, that a function returns. Its `got` lists the batches."""
    servers = []

    def start(status_of, code=200, graces=None, most=None):
        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                readings = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["readings"]
                server.got.append(readings)
                server.awake.wait(60)
                others = [{"index": i, "status": status} for i, r in enumerate(readings) if (status := status_of(r)) != "saved"]
                self.send_response(413 if most and len(readings) > most else server.code)
                if graces:
                    self.send_header("Gridline-Graces-Ms", graces)
                self.end_headers()
                delayed = [{"index": o["index"], "grace_ms": o["status"], "counted_from_ms": o["status"] + 7} for o in others if isinstance(o["status"], int)]
                others = [o for o in others if isinstance(o["status"], str)]
                self.wfile.write(json.dumps({"saved": len(readings) - len(others), "others": others} | ({"delayed": delayed} if delayed else {})).encode())

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler, bind_and_activate=False)
        server.request_queue_size = 1024
        server.server_bind()
        server.server_activate()
        server.code, server.got, server.url = code, [], f"http://127.0.0.1:{server.server_port}"
        server.awake = threading.Event()
        server.awake.set()
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        servers.append(server)
        return server

    yield start
    for server in servers:
        server.shutdown()


def reading(vehicle="v", age_s=0):
    return {"vehicle": vehicle, "time_ms": int((time.time() - age_s) * 1000), "lon": 5.1, "lat": 52.1, "speed_mps": 9}


def sender(*stations, **options):
    return gridline.Sender([s.url for s in stations], **{"grace_s": 100, "silence_s": 100} | options)


def test_only_unknown_readings_are_resent_and_to_another_station(station):
    first, second = station(lambda r: r["vehicle"]), station(lambda r: "saved")
    with sender(first, second) as s:
        assert s.send([reading("late"), reading("unknown"), reading("early"), reading("saved")]).statuses == ["late", "saved", "early", "saved"]
    assert [[r["vehicle"] for r in batch] for batch in second.got] == [["unknown"]]


def test_a_shed_reading_gets_one_more_chance_only_while_it_is_live(station):
    first, second = station(lambda r: "shed"), station(lambda r: "shed")
    with sender(first, second) as s:
        assert s.send([reading("old", age_s=200), reading("live")]).statuses == ["shed", "shed"]
    assert sorted(batch[0]["vehicle"] for batch in first.got + second.got) == ["live", "live", "old"]


@pytest.mark.parametrize("age_s", [0, 200])
def test_requests_that_are_too_large_for_the_token_are_made_smaller(station, age_s):
    only = station(lambda r: int(r["vehicle"]) + 1, most=50)
    with sender(only, late_s=500) as s:
        outcomes = [s.submit([reading(n, age_s) for n in range(first, first + 10)]) for first in range(0, 400, 10)]
    assert [grace for outcome in outcomes for _, grace in sorted(outcome.result().delayed.items())] == list(range(1, 401))


def test_a_backlog_whose_requests_time_out_is_sent_in_smaller_ones(station, monkeypatch):
    monkeypatch.setattr(gridline.sender, "_FIRST_PAUSE_S", 0.01)
    only, post = station(lambda r: "saved"), gridline.sender._Station.post

    async def over_a_narrow_link(self, body, settings):
        if body.count(b"vehicle") > 600:
            self.silent = True
            raise httpx.WriteTimeout("too slow")
        return await post(self, body, settings)

    monkeypatch.setattr(gridline.sender._Station, "post", over_a_narrow_link)
    with sender(only, late_s=500, give_up_s=60) as s:
        assert s.send([reading(n, age_s=200) for n in range(2000)]).counts == {"saved": 2000}


def test_a_backlog_whose_replies_are_only_slow_stays_in_large_requests(station):
    def slowly(r):
        time.sleep(0.1 if int(r["vehicle"]) % 4096 == 0 else 0)
        return "saved"

    only = station(slowly)
    with sender(only, late_s=500, silence_s=0.01, give_up_s=60) as s:
        assert s.send([reading(n, age_s=200) for n in range(6 * 4096)]).counts == {"saved": 6 * 4096}
    assert {len(batch) for batch in only.got if batch} == {4096}


def test_a_proxys_page_with_200_is_passed_over(station, monkeypatch):
    page, post = station(lambda r: "saved"), gridline.sender._Station.post

    async def behind_a_proxy(self, body, settings):
        return httpx.Response(200, text="<html/>") if f":{page.server_port}/" in self.url else await post(self, body, settings)

    monkeypatch.setattr(gridline.sender._Station, "post", behind_a_proxy)
    with sender(page, station(lambda r: "saved")) as s:
        assert s.send([reading()]).statuses == ["saved"]


def test_a_station_whose_proxy_refuses_for_it_is_passed_over(station):
    with sender(station(lambda r: "saved", code=404), station(lambda r: "saved")) as s:
        assert s.send([reading()]).statuses == ["saved"]


def test_a_proxys_refusal_is_an_outage_once_a_station_has_been_heard(station):
    def recover(_):
        only.code = 404 if len(only.got) == 2 else 200
        return "saved"

    only = station(recover)
    with sender(only) as s:
        assert s.send([reading()]).statuses + s.send([reading()]).statuses == ["saved", "saved"]
    assert len(only.got) == 3


def test_addresses_that_are_no_stations_are_an_error(station):
    with sender(station(lambda r: "saved", code=404), station(lambda r: "saved", code=404)) as s, pytest.raises(gridline.NotFound):
        s.send([reading()])


def test_shed_does_not_undo_unknown(station):
    with sender(station(lambda r: "unknown"), station(lambda r: "shed"), give_up_s=3) as s:
        assert s.send([reading()]).statuses == ["unknown"]


def test_a_silent_station_is_passed_over_but_its_reply_still_counts(station):
    hedged = threading.Event()
    slow, other = station(lambda r: hedged.wait(60) and "saved"), station(lambda r: hedged.set() or "unknown")
    with sender(slow, other, silence_s=0.1) as s:
        assert s.send([reading()]).statuses == ["saved"]
    assert len(slow.got) == len(other.got) == 1


def test_delayed_readings_pass_over_silent_stations_until_those_answer_again(station, monkeypatch):
    for name, seconds in {"_ACK_TIMEOUT_S": 600, "_AVOID_S": 0, "_PROBE_EVERY_S": 0}.items():
        monkeypatch.setattr(gridline.sender, name, seconds)
    first, second, well = (station(lambda r: "saved") for _ in range(3))
    first.awake.clear()
    second.awake.clear()
    with sender(first, second, well, silence_s=0.1, late_s=500, give_up_s=30) as s:
        try:
            assert s.send([reading(age_s=200)]).statuses == ["saved"]
            s._silence_s = 600  # On busy cores the third would pass for silent too. Now nothing that goes to another is saved.
            for _ in range(3):
                assert s.send([reading("later", age_s=200), reading("later")]).statuses == ["saved"] * 2
            assert all(r["vehicle"] != "later" for batch in first.got + second.got for r in batch)
        finally:
            first.awake.set()
            second.awake.set()
        give_up = time.monotonic() + 60
        while not any(r["vehicle"] == "back" for batch in first.got for r in batch):
            assert s.send([reading("back")]).statuses == ["saved"] and time.monotonic() < give_up


def test_an_overloaded_cluster_gets_one_resend_a_second(station):
    stations = [station(lambda r: "unknown") for _ in range(3)]
    began = time.monotonic()
    with sender(*stations, give_up_s=3) as s:
        for _ in range(50):
            s.submit([reading()] * 20)
    assert sum(len(s.got) for s in stations) <= 50 + 1 + time.monotonic() - began


def test_a_backlog_that_hangs_does_not_hold_up_live_readings(station):
    released = threading.Event()
    only = station(lambda r: "saved" if r["vehicle"] == "live" else released.wait(60) and "late")
    with sender(only) as s:
        backlog = [s.submit([reading("old", age_s=200)]) for _ in range(20)]
        assert s.send([reading("live")]).statuses == ["saved"]
        assert len(only.got) <= 5
        released.set()
    assert all(outcome.result().statuses == ["late"] for outcome in backlog)


def test_more_of_a_backlog_is_under_way_while_it_is_saved_promptly(station, monkeypatch):
    monkeypatch.setattr(gridline.sender, "_BATCH", 1)
    monkeypatch.setattr(gridline.sender, "_ACK_TIMEOUT_S", 600)  # or resends would make up the eight
    last_eight = threading.Barrier(8, timeout=20)
    only = station(lambda r: "saved" if int(r["vehicle"]) < 20 or last_eight.wait() >= 0 else None)
    with sender(only, late_s=500, give_up_s=30) as s:
        assert s.send([reading(n, age_s=200) for n in range(28)]).counts == {"saved": 28}


def test_readings_that_become_too_late_while_they_wait_go_behind_those_that_can_be_saved(station, monkeypatch):
    for name in "_BATCH", "_OLD_BATCHES", "_MOST_OLD_BATCHES":
        monkeypatch.setattr(gridline.sender, name, 1)
    only = station(lambda r: "saved")
    monkeypatch.setattr(gridline.sender, "time", SimpleNamespace(monotonic=time.monotonic, time=lambda: time.time() + 300 * bool(only.got)))
    with sender(only, late_s=900) as s:
        s.send([reading("first", age_s=800), reading("lost", age_s=800), reading("in time", age_s=200)])
    assert [batch[0]["vehicle"] for batch in only.got] == ["first", "in time", "lost"]


def test_a_sender_says_once_how_its_late_readings_could_be_saved(station, caplog):
    with sender(station(lambda r: "late", graces="500, 120500")) as s:
        for age_s in 30, 300, 310, 100_000:
            s.send([reading(age_s=age_s)])
    assert [record.getMessage().split(": ")[-1] for record in caplog.records] == ["gridline late raise 10m"]


def test_early_settles_a_reading_with_a_wrong_date_that_was_unknown(station):
    replies = iter(["unknown"])
    with sender(station(lambda r: next(replies, "early")), give_up_s=20) as s:
        assert s.send([reading(age_s=-3600)]).statuses == ["early"]


def test_a_resend_does_not_wait_behind_a_backlog(station, monkeypatch):
    resend_waits, sleep = threading.Event(), asyncio.sleep
    monkeypatch.setattr(asyncio, "sleep", lambda _: sleep(0))
    monkeypatch.setattr(gridline.sender._RetryBudget, "spend", lambda *_: resend_waits.set() or True)
    monkeypatch.setattr(gridline.sender, "_BATCH", 1)
    monkeypatch.setattr(gridline.sender, "_OLD_BATCHES", 1)
    replies = iter(["unknown"])
    only = station(lambda r: next(replies, None) or resend_waits.wait(60) and "late")
    with sender(only) as s:
        s.send([reading(vehicle, age_s=200) for vehicle in "abcde"])
    assert "".join(batch[0]["vehicle"] for batch in only.got) == "abacde"


def test_what_no_station_could_be_sent_is_shed_and_says_why():
    with gridline.Sender(["http://127.0.0.1:1"], give_up_s=3) as s:
        outcome = s.send([reading()])
    assert outcome.statuses == ["shed"] and "cannot reach" in outcome.details[0]


def test_readings_go_to_a_stations_new_address(station):
    old, new = station(lambda r: "saved", code=503), station(lambda r: "saved")
    with sender(old, find_stations=lambda: [new.url], give_up_s=30) as s:
        assert s.send([reading()]).statuses == ["saved"]


def test_a_missing_id_does_not_rename_the_other_vehicles(station):
    only = station(lambda r: "saved")
    with sender(only) as s:
        s.send(pd.DataFrame([reading(7), reading(None), reading(2**60 + 1)]))
    assert [r.get("vehicle") for r in only.got[0]] == ["7", None, None]


def test_a_token_is_refused_only_when_every_station_refuses_it(station):
    stale = station(lambda r: "saved", code=401)
    with sender(stale, station(lambda r: "saved")) as s:
        assert s.send([reading()]).statuses == ["saved"]
    with sender(stale, station(lambda r: "saved", code=401)) as s, pytest.raises(gridline.GridlineError):
        s.send([reading()])


def test_a_refusal_from_before_the_token_was_last_taken_does_not_count(station):
    first, second = station(lambda r: "saved", code=401), station(lambda r: "saved")
    with sender(first, second) as s:
        assert s.send([reading()]).statuses == ["saved"]
        first.code, second.code = 200, 401
        assert s.send([reading()]).statuses == ["saved"]


def test_a_live_reading_waits_at_most_a_second_to_be_resent(station, monkeypatch):
    pauses, sleep = [], asyncio.sleep
    monkeypatch.setattr(asyncio, "sleep", lambda seconds: pauses.append(seconds) or sleep(0))
    monkeypatch.setattr(gridline.sender._RetryBudget, "spend", lambda *_: True)
    replies = iter(["unknown"] * 8 + ["saved"])
    with sender(station(lambda r: next(replies))) as s:
        assert s.send([reading()]).statuses == ["saved"]
    assert max(pauses) <= 1


def test_a_gateway_that_does_not_know_the_token_is_passed_over(station):
    stale, current = station(lambda r: "saved", code=401), station(lambda r: "saved")
    gateways = gridline.gateways.Gateways([stale.url, current.url], None, None, 10)
    assert gateways.open("POST", "/", {"readings": []})[0] == current.url


def test_a_shed_reading_is_resent_while_it_can_be_saved(station):
    only = station(lambda r: 3600_500 if len(only.got) > 2 else "shed", graces="500, 3600500")
    with sender(only, horizon_s=0.2, late_s=10) as s:
        outcome = s.send([reading("bus", age_s=200), reading("lost", age_s=4000)])
    assert (outcome.statuses, outcome.delayed) == (["saved", "shed"], {0: 3600_500})


def test_the_small_batches_of_a_backlog_share_requests_and_keep_their_own_statuses(station):
    released = threading.Event()
    only = station(lambda r: "saved" if r["vehicle"] == "live" else released.wait(60) and int(r["vehicle"]))
    with sender(only, late_s=500) as s:
        outcomes = [s.submit([reading(n, age_s=200), reading(-n, age_s=200)]) for n in range(1, 100)]
        s.send([reading("live")])
        released.set()
    assert [o.result().delayed for o in outcomes] == [{0: n, 1: -n} for n in range(1, 100)]
    assert [o.result().counted_from_ms for o in outcomes] == [{0: n + 7, 1: 7 - n} for n in range(1, 100)]
    assert len(only.got) <= 6


def test_a_backlog_that_is_given_up_on_its_way_is_unknown_and_stays_so(station):
    arrived, released = threading.Event(), threading.Event()
    with sender(station(lambda r: arrived.set() or released.wait(60) and "late"), max_held=1) as s:
        first = s.submit([reading(age_s=200)])
        arrived.wait(60)
        s.submit([reading(age_s=200)])
        outcome = first.result()
        released.set()
    assert outcome.statuses == ["unknown"]


def test_a_sender_that_starts_in_an_outage_keeps_its_readings_beyond_the_horizon(station, caplog):
    down = station(lambda r: "saved", code=503, graces="500, 600500")
    with gridline.Sender([down.url], horizon_s=0) as s:
        outcome = s.submit([reading()])
        while not outcome.done() and "the readings are kept" not in caplog.text:
            time.sleep(0.05)
        down.code = 200
    assert outcome.result().statuses == ["saved"]


def test_a_sender_gives_up_after_the_horizon_once_it_knows_late_s(station):
    with gridline.Sender([station(lambda r: "unknown", graces="500").url], horizon_s=0) as s:
        assert s.submit([reading()]).result(60).statuses == ["unknown"]


def test_a_sender_gives_nothing_up_within_a_long_first_grace(station):
    replies = iter(["unknown"] * 3)
    with gridline.Sender([station(lambda r: next(replies, "saved"), graces="300000").url], late_s=0, grace_s=300, horizon_s=0) as s:
        assert s.send([reading()]).statuses == ["saved"]


def test_a_resend_goes_past_a_cut_off_district_to_the_station_that_has_just_saved(station):
    district, well = [station(lambda r: "unknown") for _ in range(3)], station(lambda r: "saved")
    with sender(*district, well) as s:
        assert s.send([reading()]).statuses == ["saved"]
        for each in s._stations[:3]:
            each.failed -= gridline.sender._AVOID_S
        s._stations[3].heard += 3600  # however slow the test is
        assert s.send([reading()]).statuses == ["saved"]
    assert [len(each.got) for each in district] == [2, 1, 1]


def test_a_sender_that_holds_too_much_gives_up_the_oldest(station):
    down = station(lambda r: "saved", code=503)
    with sender(down, max_held=2) as s:
        outcomes = [s.submit([reading()]) for _ in range(3)]
        assert outcomes[0].result().statuses[0] in ("shed", "unknown")
        down.code = 200
    assert [o.result().statuses for o in outcomes[1:]] == [["saved"], ["saved"]]


def test_settled_readings_do_not_crowd_out_the_unsettled_ones_of_their_calls(station):
    ready = threading.Event()
    only = station(lambda r: "unknown" if r["vehicle"].endswith("00") and not ready.is_set() else "saved", graces="500, 600500")
    with sender(only, max_held=300) as s:
        outcomes = []
        for first in range(100, 700, 100):
            outcomes.append(s.submit([reading(n) for n in range(first, first + 100)]))
            while not any(len(batch) < 100 and any(r["vehicle"] == str(first) for r in batch) for batch in list(only.got)):  # until it is resent
                time.sleep(0.01)
        ready.set()
    assert [o.result().counts for o in outcomes] == [{"saved": 100}] * 6


def test_single_readings_share_requests_and_none_waits_for_another(station, monkeypatch):
    monkeypatch.setattr(gridline.sender, "_GATHER_S", 1)
    stuck = threading.Event()
    only = station(lambda r: "unknown" if r["vehicle"] == "0" and not stuck.is_set() else "late" if r["vehicle"] == "1" else "saved")
    began = time.monotonic()
    with sender(only) as s:
        first, *others = [s.submit([reading(n)]) for n in range(500)]
        requests = 1 + time.monotonic() - began
        assert [o.result().statuses for o in others] == [["late"]] + [["saved"]] * 498
        assert not first.done() and sum(len(batch) > 1 for batch in only.got) <= requests
        stuck.set()
    assert first.result().statuses == ["saved"]


@pytest.mark.parametrize("column", [
    {}, {"vehicle": [7, 2**63 + 5]}, {"vehicle": [7, None]}, {"vehicle": [2.0**60, 1.5]}, {"vehicle": ['a"\\\n', "é"]}, {"vehicle": ["", None]},
    {"vehicle": [7, "bus"]}, {"vehicle": [2**70, 1]}, {"vehicle": pd.Categorical([3, None])}, {"class": pd.Categorical(["bus", None])},
    {"class": [None, None]}, {"tag": [550, None]}, {"tag": ["N5", None]}, {"tag": [5, 6]},
    {"heading_deg": [float("inf"), 1e-7]}, {"heading_deg": pd.array([1, None], dtype="Int16")},
    {"time_ms": [1_800_000_000_999, None]}, {"time_ms": ["soon", "1"]}, {"lon": pd.array([5.1, 1e30], dtype="float32")}, {"lat": [True, False]},
], ids=str)
def test_a_dataframe_is_sent_as_its_rows_would_be(column):
    frame = pd.concat([pd.DataFrame([reading()] * 2).assign(colour="red", **column)] * 50)
    whole, rows = (gridline.readings.encode_readings(each) for each in (frame, frame.to_dict("records")))
    assert [*map(json.loads, whole.texts)] == [*map(json.loads, rows.texts)] and whole.ends == rows.ends
