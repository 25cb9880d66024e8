"""What docs/history.md and docs/api.md say of history, filters and weights, one sentence at a time, against a healthy cluster."""

import time
from datetime import datetime
from urllib.parse import urlencode
from zoneinfo import ZoneInfo

from local import Local, wait_for
from probing import CITY, Probe, coming_second, query, reading
from wire import now_ms

BIN_MS, HOUR_MS, DAY_MS = 5000, 3_600_000, 86_400_000
DAYS = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]


class History(Probe):
    @classmethod
    def setUpClass(cls):
        """Registers some queries, and fills three bins for them: one of moving traffic, one in which all stand still, and one without any."""
        super().setUpClass()
        cls.local = cls.enterClassContext(Local(cls.program, cls.folder, CITY | {"history_bin_s": BIN_MS // 1000}))
        self = cls()
        cls.plain, cls.shy, cls.none = self.put(thresholds_mps=[2]), self.put(min_count=5), self.put(history=False)
        cls.distance, cls.doomed = self.put(weight="distance"), self.put(window_s=2, refresh_s=7)
        cls.start = coming_second() // BIN_MS * BIN_MS + BIN_MS
        for at, speeds in ((cls.start, (1, 2, 3, 10)), (cls.start + BIN_MS, (0, 0))):
            time.sleep(max(0, at - 2000 - now_ms()) / 1000)
            self.assertEqual(set(self.send(*(reading(time_ms=at + 1000, speed_mps=speed) for speed in speeds))), {"saved"})
        for registered in (cls.plain, cls.shy, cls.distance, cls.doomed):
            wait_for(lambda registered=registered: self.steps(registered)[0]["status"] != "incomplete", 60, "the bins")

    def history(self, registered, **asked):
        span = {"from_ms": self.start, "to_ms": self.start + 3 * BIN_MS}
        return self.api("GET", f"/v1/queries/{registered['id']}/history?" + urlencode(span | asked, doseq=True))

    def steps(self, registered, **asked):
        reply = self.history(registered, **asked)
        self.assertEqual(reply.status, 200, reply.body)
        return reply.body["answers"]

    def brief(self, registered, **asked):
        return [(answer["status"], answer.get("count")) for answer in self.steps(registered, **asked)]

    def test_an_answer_has_the_fields_of_a_live_one(self):
        (answer,), live = self.steps(self.plain), self.window(self.plain, self.start + 2000)
        self.assertLessEqual(live.keys() - {"id"}, answer.keys())
        self.assertEqual((answer["query"], answer["area"], answer["start_ms"], answer["end_ms"]),
                         (self.plain["id"], live["area"], self.start, self.start + 3 * BIN_MS))
        self.assertEqual((answer["count"], answer["epsilon"], answer["error"], answer["observed"], answer["mean_mps"]), (6, 0, 0, 1, 2.667))
        self.assertEqual([value["speed_mps"] for value in answer["values"]], [0, 1, 10])
        self.assertEqual(answer["above"], [{"speed_mps": 2, "share": 1 / 3, "low": 1 / 3, "high": 1 / 3}])

    def test_any_quantiles_come_in_the_order_asked(self):
        values = self.steps(self.plain, quantile=[0.85, 0, 0.6])[0]["values"]
        self.assertEqual([(value["quantile"], value["speed_mps"]) for value in values], [(0.85, 10), (0, 0), (0.6, 2)])

    def test_standing_traffic_weighs_nothing_by_distance(self):
        self.assertEqual(self.brief(self.distance, step_s=5), [("ok", 4), ("empty", 2), ("empty", 0)])
        (answer,) = self.steps(self.distance)
        self.assertEqual(([value["speed_mps"] for value in answer["values"]], answer["mean_mps"]), ([1, 10, 10], 7.125))

    def test_min_count_applies_to_each_answer_and_not_to_each_bin(self):
        self.assertEqual([status for status, _ in self.brief(self.shy, step_s=5)][:2], ["withheld"] * 2)
        self.assertEqual(self.brief(self.shy), [("ok", 6)])

    def test_a_step_that_lacks_a_bin_is_incomplete_unless_a_part_will_do(self):
        wider = {"from_ms": self.start - DAY_MS, "to_ms": self.start + 3 * BIN_MS}
        (lacking,), (partial,) = self.steps(self.plain, **wider), self.steps(self.plain, **wider, partial="true")
        self.assertEqual((lacking["status"], lacking.get("values"), partial["status"], partial["count"]), ("incomplete", None, "ok", 6))
        self.assertTrue(3 <= round(lacking["covered"] * (DAY_MS // BIN_MS + 3)) <= 6, lacking)
        self.assertAlmostEqual(partial["observed"], lacking["covered"], delta=1e-6)

    def test_a_step_with_no_bin_at_all(self):
        past = {"from_ms": 0, "to_ms": DAY_MS}
        self.assertEqual([(answer["status"], answer["covered"]) for answer in self.steps(self.plain, **past)], [("incomplete", 0)])
        self.assertEqual([(answer["status"], answer["covered"]) for answer in self.steps(self.plain, **past, partial="true")], [("incomplete", 0)])

    def test_a_step_with_no_selected_bin_is_empty(self):
        for registered in (self.plain, self.shy):
            self.assertEqual(self.brief(registered, from_ms=0, to_ms=DAY_MS, days="fri"), [("empty", 0)])

    def test_days_and_hours_select_bins_by_their_start_in_any_zone(self):
        start = int(datetime.fromisoformat("2026-03-06T00:00Z").timestamp() * 1000)  # the clocks change in each zone but Kathmandu
        for zone in ("UTC", "America/New_York", "Europe/London", "Asia/Kathmandu", "Australia/Lord_Howe"):
            for days, hours, wanted in (("sun,mon", "20-6", {20, 21, 22, 23, 0, 1, 2, 3, 4, 5}), ("sun", "1-3", {1, 2}), ("sat", "0-24", range(24))):
                answers = self.steps(self.plain, from_ms=start, to_ms=start + 32 * DAY_MS, step_s=900, days=days, hours=hours, tz=zone)
                local = [datetime.fromtimestamp(answer["start_ms"] / 1000, ZoneInfo(zone)) for answer in answers]
                self.assertEqual([answer["status"] == "incomplete" for answer in answers],
                                 [DAYS[at.weekday()] in days and at.hour in wanted for at in local], (zone, days, hours))

    def test_anything_else_is_422(self):
        self.assertEqual(len(self.steps(self.plain, to_ms=self.start + 10_000 * BIN_MS, step_s=5)), 10_000)
        for asked in ({"from_ms": self.start + 1}, {"to_ms": self.start + 1000}, {"to_ms": self.start}, {"to_ms": self.start - BIN_MS}, {"from_ms": "x"},
                      {"from_ms": ""}, {"step_s": 0}, {"step_s": -5}, {"step_s": 3}, {"step_s": 10}, {"step_s": 30}, {"step_s": 2**63 - 3}, {"quantile": 1.1},
                      {"quantile": "NaN"}, {"quantile": "x"}, {"days": "someday"}, {"hours": "7"}, {"hours": "7-25"}, {"tz": "Mars/Olympus"}, {"tz": "../x"},
                      {"step_s": 5, "to_ms": self.start + 10_001 * BIN_MS}):
            with self.subTest(asked):
                self.assertProblem(self.history(self.plain, **asked), next(iter(asked)), 422)

    def test_a_query_without_history_and_an_unknown_one_are_404(self):
        self.assertProblem(self.history(self.none), status=404)
        self.assertProblem(self.history({"id": "nobody"}), status=404)

    def test_a_deleted_querys_history_is_kept_and_a_new_one_never_sees_it(self):
        path, generation = "/v1/queries/" + self.doomed["id"], self.doomed["generation"]
        self.assertEqual(self.api("DELETE", path).status, 204)
        self.assertEqual(self.brief(self.doomed, generation=generation), [("ok", 6)])
        self.assertEqual(self.api("PUT", path, query(window_s=2, refresh_s=7)).status, 201)
        self.assertEqual(self.brief(self.doomed, partial="true"), [("incomplete", None)])
        self.assertEqual(self.brief(self.doomed, generation=generation), [("ok", 6)])
        self.assertEqual(self.api("DELETE", f"{path}/history?generation={generation}").status, 204)
        self.assertProblem(self.history(self.doomed, generation=generation), status=404)

    def test_filters_weights_and_history_are_part_of_the_body_that_a_409_compares(self):
        for more in ({"heading_deg": [0, 10]}, {"classes": ["bus"]}, {"weight": "distance"}, {"thresholds_mps": [3]}, {"history": False}):
            body = query(**more)
            self.assertProblem(self.api("PUT", "/v1/queries/" + self.put()["id"], body), status=409)
            self.assertEqual(self.api("PUT", "/v1/queries/" + self.put(**more)["id"], body).status, 200)

    def test_bad_filters_and_attributes_are_refused(self):
        for more in ({"heading_deg": [0, 360]}, {"heading_deg": [1.5, 3]}, {"heading_deg": [1]}, {"heading_deg": []}, {"classes": []}, {"classes": ["van"]},
                     {"direction": "along"}, {"weight": "mass"}, {"thresholds_mps": [-1]}):
            with self.subTest(more):
                self.assertProblem(self.api("PUT", "/v1/queries/bad", query(**more)), next(iter(more)))
        bad = ({"heading_deg": -0.01}, {"heading_deg": 360.01}, {"heading_deg": "9"}, {"class": "Bus"}, {"class": ""}, {"class": 3})
        self.assertEqual(self.send(*(reading(**more) for more in bad)), ["invalid"] * len(bad))
