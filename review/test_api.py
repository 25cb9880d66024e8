"""What the documents say of readings, queries and answers, one by one, against a healthy cluster."""

import json
import math
import time
from urllib.parse import quote

from local import Local
from probing import CITY, EAST, NORTH, SOUTH, WEST, Probe, box, coming_second, polygon, query, reading
from wire import now_ms


class Api(Probe):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.local = cls.enterClassContext(Local(cls.program, cls.folder, CITY))

    def test_a_whole_batch_saved_has_an_empty_list_of_others(self):
        self.assertEqual(self.post({"readings": [reading()]}).body, {"saved": 1, "others": []})
        self.assertEqual(self.post({"readings": []}).body, {"saved": 0, "others": []})

    def test_one_bad_reading_is_invalid_and_names_its_field(self):
        cases = [(field, reading(**{field: bad})) for field in reading() for bad in (None, [], {}, True)]
        cases += [(field, {k: v for k, v in reading().items() if k != field}) for field in reading()]
        cases += [(field, reading(**{field: bad})) for field, bad in [
            ("speed_mps", -0.01), ("speed_mps", 163.81), ("speed_mps", 655.36), ("speed_mps", 1e300), ("speed_mps", "10"),
            ("lon", 181), ("lat", -91), ("lon", -3.06 + 429.4967296), ("time_ms", 1e300), ("time_ms", "now"), ("time_ms", 2**64)]]
        cases += [("outside", reading(lon=WEST - 1e-7)), ("outside", reading(lat=NORTH + 1e-7)), ("", None), ("", 7), ("", [])]
        for naming, bad in cases:
            with self.subTest(bad):
                body = self.post({"readings": [reading(), bad, reading()]}).body
                self.assertEqual((body["saved"], body["others"][0]["index"], body["others"][0]["status"]), (2, 1, "invalid"))
                self.assertIn(naming, body["others"][0]["detail"])

    def test_a_bad_body_is_a_problem(self):
        for body in (b"", b"{", b"[]", b"null", b"{}", b'{"readings": 3}', b'{"readings": [{"lon": NaN}]}', b'{"readings": []} x', b"\xff\xfe",
                     b"[" * 200_000):
            with self.subTest(body[:40]):
                self.assertProblem(self.post(body), status=400)

    def test_an_oversized_body_is_refused_in_words(self):
        for megabytes in (17, 70):
            with self.subTest(megabytes):
                self.assertProblem(self.post(b'{"readings": [' + b" " * (megabytes << 20) + b"]}"), status=413)
            with self.subTest(megabytes, query=True):
                self.assertProblem(self.api("PUT", "/v1/queries/big", b"{" + b" " * (megabytes << 20) + b"}"))

    def test_time_decides_between_late_early_and_expired(self):
        self.window(self.put(), coming_second())
        now = now_ms()
        stamps = {now - 2000: "late", now - 55_000: "late", now + 7000: "early", now - 63_000: "expired", 0: "expired",
                  now * 2: "early", now + 4500: "saved"}
        self.assertEqual(self.send(*(reading(time_ms=stamp) for stamp in stamps)), list(stamps.values()))

    def test_identity_is_vehicle_time_and_saved_position(self):
        census, second = self.put(), coming_second()
        same = [reading(vehicle="7", time_ms=second), reading(vehicle="7", time_ms=second, lon=-3.06000004),
                reading(vehicle="7", time_ms=second, speed_mps=20)]
        other = [reading(vehicle=vehicle, time_ms=second) for vehicle in ("0", "-7", "bus-7", "büs", str(2**64 - 1), str(2**64), str(2**64 + 7))]
        other += [reading(vehicle="7", time_ms=second + 1), reading(vehicle="7", time_ms=second, lon=-3.06000006)]
        for station in range(3):
            self.assertEqual(set(self.send(*same, *other, station=station)), {"saved"})
        self.assertEqual(self.window(census, second + 1000)["count"], 1 + len(other))
        self.assertEqual(set(self.send(*same, *other, station=5)), {"saved"})

    def test_speeds_round_to_nearest_and_the_box_has_its_corners(self):
        census, second = self.put(quantiles=[0, 0.4, 0.6, 1]), coming_second()
        corners = [(WEST, SOUTH, 0.004), (EAST, SOUTH, 13.884), (WEST, NORTH, 13.886), (EAST, NORTH, 163.8)]
        self.assertEqual(set(self.send(*(reading(time_ms=second + 999, lon=x, lat=y, speed_mps=s) for x, y, s in corners))), {"saved"})
        answer = self.window(census, second + 1000)
        self.assertEqual([value["speed_mps"] for value in answer["values"]], [0, 13.88, 13.89, 163.8])
        self.assertEqual((answer["error"], answer["epsilon"], answer["count"]), (0, 0, 4))

    def test_a_query_is_put_once_read_anywhere_and_deleted(self):
        for name in ("harbor", "with space", "a/b", "ünï", "a.b-c_d:e", "latest", "100%", "a+b"):
            with self.subTest(name):
                path = "/v1/queries/" + quote(name, safe="")
                first, again = self.api("PUT", path, query()), self.api("PUT", path, query(), gateway=1)
                self.assertEqual((first.status, again.status, first.body["id"], first.body), (201, 200, name, again.body))
                self.assertProblem(self.api("PUT", path, query(window_s=2)), status=409)
                self.assertEqual(self.api("GET", path, gateway=1).body, first.body)
                self.assertEqual(next(self.watch("query=" + quote(name, safe=""), gateway=1))["query"], name)
                self.assertEqual(self.api("GET", path + "/latest", gateway=1).body["query"], name)
                self.assertIn(self.api("DELETE", path).status, (200, 204))
                for gone in (path, path + "/latest", "/v1/answers?query=" + quote(name, safe="")):
                    self.assertProblem(self.api("GET", gone, gateway=1), status=404)

    def test_a_deleted_id_can_be_used_for_another_query(self):
        everything = self.watch("", gateway=1)
        for window in (1, 2, 3):
            self.assertEqual(self.api("PUT", "/v1/queries/again", query(window_s=window)).status, 201)
            answer = next(self.watch("query=again", gateway=1))
            self.assertEqual(answer["end_ms"] - answer["start_ms"], window * 1000)
            next(a for a in everything if a["query"] == "again" and a["end_ms"] - a["start_ms"] == window * 1000)
            self.api("DELETE", "/v1/queries/again")

    def test_a_bad_query_is_a_problem_that_names_the_field(self):
        a, b, c, d = [-3.08, 53.31], [-3.04, 53.31], [-3.04, 53.33], [-3.08, 53.33]
        bad = {"window_s": [0, -1, 3601, 1.5, "60", None], "refresh_s": [0, 3601, 0.5, None], "epsilon": [-0.1, 0.51, "x", None],
               "quantiles": [[], [1.01], [-0.1], [None], ["p50"], 0.5, None], "patience_s": [-1, "x"],
               "area": [None, {}, "harbor", {"type": "Point", "coordinates": a}, {"type": "Polygon", "coordinates": []},
                        {"type": "MultiPolygon", "coordinates": []}, polygon(), polygon(a, b, a), polygon(a, b, c, d), polygon(a, c, b, d, a),
                        polygon(a, b, [-3.04, 91], a), polygon(a, b, [181, 53], a), polygon(a, b, [-3.04], a), polygon(a, b, [None, 53.33], a),
                        polygon(a, b, ["x", 53.33], a), polygon(a, a, a, a)]}
        for field, values in bad.items():
            for value in values:
                with self.subTest(field=field, value=value):
                    self.assertProblem(self.api("PUT", f"/v1/queries/bad{time.monotonic_ns()}", query(**{field: value})), field)
        for field in query():
            with self.subTest(missing=field):
                self.assertProblem(self.api("PUT", "/v1/queries/bad", {k: v for k, v in query().items() if k != field}), field)
        for body in (b"", b"{", b"[]", b"null", json.dumps(query(epsilon=math.nan)).encode()):
            with self.subTest(body):
                self.assertProblem(self.api("PUT", "/v1/queries/bad", body))

    def test_whatever_geojson_allows_is_an_area(self):
        a, b, c, d, middle = [-3.08, 53.31], [-3.04, 53.31], [-3.04, 53.33], [-3.08, 53.33], [-3.06, 53.32]
        circle = [[-3.06 + math.cos(n * math.tau / 8000) / 200, 53.32 + math.sin(n * math.tau / 8000) / 200] for n in range(8000)]
        areas = {"altitudes": polygon(*(p + [12] for p in (a, b, c, d, a))), "a repeated vertex": polygon(a, b, b, c, d, a),
                 "a bbox and foreign members": box() | {"bbox": CITY["bbox"], "crs": {}}, "the world": box(-180, -90, 180, 90),
                 "many vertices": polygon(*circle, circle[0]),
                 "a hole that touches its shell": {"type": "Polygon", "coordinates": [[a, b, c, d, a], [a, middle, [-3.06, 53.315], a]]},
                 "parts that touch at a point": {"type": "MultiPolygon", "coordinates": [[[a, b, middle, a]], [[c, d, middle, c]]]},
                 "parts that share an edge": {"type": "MultiPolygon", "coordinates": [[[a, b, c, a]], [[a, c, d, a]]]},
                 "parts that overlap": {"type": "MultiPolygon", "coordinates": [[[a, b, c, d, a]], box()["coordinates"]]}}
        registered = {}
        for name, area in areas.items():
            with self.subTest(name):
                registered[name] = self.put(area=area)
        second = coming_second()
        self.send(reading(time_ms=second))
        for name, each in registered.items():
            with self.subTest(name):
                self.assertEqual(self.window(each, second + 1000)["count"], 1)

    def test_the_limits_of_a_query_are_allowed(self):
        for changes in ({"window_s": 3600, "refresh_s": 3600}, {"window_s": 1, "refresh_s": 7}, {"epsilon": 0.5}, {"epsilon": 1e-300},
                        {"quantiles": [1, 0.5, 0.5, 0]}, {"window_s": 60.0}, {"patience_s": 0}, {"patience_s": 2.5}):
            with self.subTest(changes):
                registered, refresh = self.put(**changes), query(**changes)["refresh_s"] * 1000
                self.assertEqual(registered["first_end_ms"] % refresh, 0)
                self.assertLessEqual(abs(registered["first_end_ms"] - now_ms()), refresh + 2000)

    def test_a_body_needs_no_content_type(self):
        form = {"Content-Type": "application/x-www-form-urlencoded"}
        self.assertEqual(self.api("PUT", "/v1/queries/curl", query(), headers=form).status, 201)
        self.assertEqual(self.post({"readings": [reading()]}, headers=form).body["saved"], 1)

    def test_an_empty_answer_has_a_count_of_0_and_no_values(self):
        answer = next(self.watch("query=" + self.put(area=box(EAST, 53.301, 11, 53.302), window_s=3600)["id"]))
        self.assertEqual((answer["status"], answer["count"], answer["area"]["bbox"]), ("empty", 0, [EAST, 53.301, 11, 53.302]))
        self.assertFalse(answer.get("values"))

    def test_an_area_with_longitude_and_latitude_swapped_is_refused(self):
        self.assertProblem(self.api("PUT", "/v1/queries/swapped", query(area=box(SOUTH, WEST, NORTH, EAST))), "swapped")

    def test_a_stream_resumes_exactly_on_another_gateway(self):
        registered = self.put()
        named = "query=" + registered["id"]
        first, second, third = (answer for answer, _ in zip(self.watch(named + "&after_ms=0"), range(3)))
        self.assertEqual(first["end_ms"], registered["first_end_ms"])
        self.assertEqual(next(self.watch(named, 1, {"Last-Event-ID": first["id"]}))["end_ms"], second["end_ms"])
        self.assertEqual(next(self.watch(f"{named}&after_ms={second['end_ms']}", 1))["end_ms"], third["end_ms"])
        self.assertEqual(next(self.watch(f"{named}&after_ms={third['end_ms'] + 2500}", 1))["end_ms"], third["end_ms"] + 3000)
        twice = self.watch(f"{named}&{named}&after_ms=0")
        self.assertLess(next(twice)["end_ms"], next(twice)["end_ms"])
        self.assertProblem(self.api("GET", "/v1/answers?after_ms=soon"), "after_ms")

    def test_every_node_is_listed_and_serves_health_and_metrics(self):
        self.assertIn(self.local.leader(), self.local.named("coordinator"))
        for name, node in self.local.nodes.items():
            with self.subTest(name):
                self.assertLessEqual({"name", "role", "http", "pid", "argv", "data_dir"}, node.keys())
                self.assertTrue(node["role"] != "station" or name == f"station-{node['station']}")
                self.assertEqual(self.local.cluster.call("GET", node["http"] + "/metrics").status, 200)
                health = self.health_outside_elections(node)
                self.assertEqual(health.status, 200, health.body)

    def health_outside_elections(self, node):
        """A stall of the machine can cause an election, during which "no leader" is the truth. No other complaint is waited out."""
        deadline = time.monotonic() + 10
        while "no leader" in str((health := self.local.cluster.call("GET", node["http"] + "/healthz")).body) and time.monotonic() < deadline:
            time.sleep(0.1)
        return health
