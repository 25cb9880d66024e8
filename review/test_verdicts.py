"""The checkers excuse what the manual allows, and nothing beside it."""

import io
import json
import unittest
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import MagicMock

import geometry
import mqtt
from check import Check

END = 1_000_000
QUERY = {"refresh_s": 1, "window_s": 1}
CLOSED = "the query was deleted, and these answers were not made yet or are no longer kept"
ONE_LOST = {"kind": "fault", "from": END - 1000, "at": END + 20_000, "single": True, "what": "kill"}


def gap(at: int, subscriber: str = "steady-0", reason: str = CLOSED) -> dict:
    """Over the windows from END to the last that has ended."""
    answer = {"query": "a", "status": "gap", "first_end_ms": END, "end_ms": at // 1000 * 1000, "reason": reason}
    return {"kind": "answer", "subscriber": subscriber, "at": at, "answer": answer}


def deletion(sent: int, name: str = "a") -> dict:
    return {"kind": "delete", "query": name, "sent": sent, "at": sent + 50}


def broken(*lines: dict) -> set[str]:
    check = Check([{"kind": "put", "query": "a", "status": 201, "at": 0, "body": QUERY}, *lines])
    check.timeliness()
    return set(check.broken)


class LastGap(unittest.TestCase):
    def test_windows_that_were_still_waiting_are_excused(self) -> None:
        self.assertEqual(broken(deletion(END + 1200), gap(END + 1300)), set())
        self.assertEqual(broken(ONE_LOST, deletion(END + 4000), gap(END + 4100)), set())

    def test_a_window_that_was_overdue_is_missed_though_the_gaps_last_is_not(self) -> None:
        self.assertEqual(broken(deletion(END + 2100), gap(END + 2200)), {"T1"})
        self.assertEqual(broken(ONE_LOST, deletion(END + 9000), gap(END + 9100)), {"T2"})

    def test_the_client_must_have_deleted_that_query_by_then(self) -> None:
        for deletions in [], [deletion(END + 200, "b")], [deletion(END + 400)]:
            self.assertEqual(broken(*deletions, gap(END + 300)), {"T1"})

    def test_no_other_gap_is_excused(self) -> None:
        other = gap(END + 300, "steady-1", "no merger answered in time")
        self.assertEqual(broken(deletion(END + 200), other), {"T1"})
        self.assertEqual(broken(deletion(END + 200), other, gap(END + 300)), {"T1"})


class Losses(unittest.TestCase):
    def test_only_the_groups_that_a_fault_names_may_stay_missing(self) -> None:
        fault = {"kind": "fault", "from": 0, "at": END - 20_000, "single": False, "groups": [1, 4]}
        for kind in "answer", "ask":
            for missing, broken_promises in ([4], set()), ([2, 4], {"A6"}):
                check = Check([fault, {"kind": kind, "at": END, "answer": {"status": "incomplete", "end_ms": END, "missing": missing}}])
                check.losses()
                self.assertEqual(set(check.broken), broken_promises)


def published(version: int, refusal: dict | None, code: int | None) -> list[str]:
    """The verdicts on a message of three readings, if the station sends a refusal, and then an acknowledgement with a code."""
    properties = b"\0" if version == mqtt.V5 else b""
    replies = mqtt.packet(mqtt.CONNACK, 0, b"\0\0") + mqtt.packet(mqtt.SUBSCRIBE + 1, 0, b"\0\1\0")
    if refusal:
        replies += mqtt.packet(mqtt.PUBLISH, 0, mqtt.text("gridline/refusals") + properties + json.dumps(refusal | {"packet_id": 2}).encode())
    if code is not None:
        replies += mqtt.packet(mqtt.PUBACK, 0, bytes([0, 2, code]))
    link = MagicMock()
    link.__enter__().makefile.return_value = io.BytesIO(replies)
    cluster = SimpleNamespace(token="", mqtt={"station": ""}, connect=lambda *_: link)
    return mqtt.publish(cluster, version, "station", [(vehicle, END, 0, 0, 100) for vehicle in range(3)], 1)


class Refusals(unittest.TestCase):
    SHED = [{"index": 0, "status": "shed"}]

    def test_one_shed_beside_an_error_stands_for_every_reading(self) -> None:
        for version, code in (mqtt.V3, None), (mqtt.V5, 0x97):
            self.assertEqual(published(version, {"error": "overloaded", "saved": 0, "others": self.SHED}, code), ["shed"] * 3)

    def test_without_an_error_the_others_are_saved(self) -> None:
        for version, code in (mqtt.V3, None), (mqtt.V5, 0x97):
            self.assertEqual(published(version, {"saved": 2, "others": self.SHED}, code), ["shed", "saved", "saved"])

    def test_replies_that_contradict_themselves_give_no_status(self) -> None:
        for refusal, code in ({"saved": 0, "others": self.SHED}, 0x97), ({"saved": 2, "others": self.SHED}, 0), (None, 0x97):
            self.assertIn("at odds", published(mqtt.V5, refusal, code)[1])


AREA = geometry.to_geojson([[[(0, 0), (100, 0), (100, 100), (0, 100)]]])
RULE = {"query": "a", "quantile": 0.5, "above_mps": 10, "hold_s": 0}


def notice(name: str, start: int, end: int | None = None) -> dict:
    def stamp(second: int) -> str:
        return datetime.fromtimestamp(END // 1000 + second, UTC).isoformat()

    state = {"status": "firing"} if end is None else {"status": "resolved", "endsAt": stamp(end)}
    return {"kind": "notice", "notice": {"labels": {"alertname": name, "rule": "r", "query": "a"}, "startsAt": stamp(start), **state}}


def missed(start: int, until: int) -> dict:
    """It is posted 10 s after END."""
    line = notice("GridlineMissed", start) | {"at": END + 10_000}
    line["notice"]["annotations"] = {"until_ms": str(END + 1000 * until)}
    return line


def broken_alerts(windows: str, *notices: dict, stop: int | None = None, hold_s: int = 0) -> set[str]:
    """The windows end at END and each second after. They are Breached, Clear, clear but Little observed, Empty, or empty with Refusals."""
    lines = [{"kind": "put", "query": "a", "status": 201, "body": QUERY | {"area": AREA}},
             {"kind": "rule", "rule": "r", "at": END - 3000, "body": RULE | {"hold_s": hold_s}},
             {"kind": "stop", "at": END + 1000 * (stop or len(windows))}, *notices]
    for second, kind in enumerate(windows):
        end = END + 1000 * second
        answer = {"query": "a", "end_ms": end, "status": "empty" if kind in "ER" else "ok", "observed": 0.89 if kind == "L" else 0.9, "refused": kind == "R"}
        readings = [] if kind in "ER" else [[1, end - 500, 50, 50, 2000 if kind == "B" else 500]]
        answer["count"] = len(readings)
        lines += [{"kind": "answer", "answer": answer}, {"kind": "readings", "readings": readings, "verdicts": ["saved"]}]
    check = Check(lines)
    check.alerts()
    return set(check.broken)


class Alerts(unittest.TestCase):
    FIRST = notice("GridlineSpeed", 1)

    def test_an_alert_goes_on_through_windows_that_were_little_observed(self) -> None:
        self.assertEqual(broken_alerts("CBLLBC", self.FIRST, notice("GridlineSpeed", 1, 5)), set())

    def test_any_other_breach_needs_its_own_alert(self) -> None:
        self.assertEqual(broken_alerts("CBCLBC", self.FIRST, notice("GridlineSpeed", 1, 5)), {"L2"})
        self.assertEqual(broken_alerts("CBLLBC", self.FIRST, notice("GridlineSpeed", 1, 2)), {"L2"})
        self.assertEqual(broken_alerts("CCLLBC"), {"L2"})

    def test_a_notice_ends_with_a_window_that_lacked_data(self) -> None:
        for until, broken_promises in (3, set()), (4, {"L2"}), (1, {"L2"}):
            self.assertEqual(broken_alerts("CBRRCC", missed(2, until), hold_s=2), broken_promises)

    def test_no_fault_excuses_a_notice_that_came_before_it_or_names_the_future(self) -> None:
        for began, until, broken_promises in (3, 9, set()), (3, 60, {"L2"}), (12, 13, {"L2"}):
            storm = {"kind": "fault", "from": END + 1000 * began, "at": END + 20_000, "single": False}
            self.assertEqual(broken_alerts("CCCCCC", storm, missed(2, until)), broken_promises)

    def test_missing_data_is_an_alarm_only_for_ten_seconds_of_refusals_after_the_load(self) -> None:
        alarm = notice("GridlineNoData", 2)
        self.assertEqual(broken_alerts("CC" + "R" * 11, alarm, stop=1), set())
        self.assertEqual(broken_alerts("CC" + "R" * 10 + "E", alarm, stop=1), {"L2"})
        self.assertEqual(broken_alerts("CC" + "R" * 11, alarm), {"L2"})
