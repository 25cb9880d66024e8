"""What docs/api.md and docs/security.md say of further features, one sentence at a time, against a healthy cluster with TLS."""

import math
import ssl
from contextlib import suppress
from dataclasses import replace
from functools import partial
from random import Random

import mqtt
from local import Local
from probing import CITY, Probe, box, coming_second, query, reading
from wire import BROKEN, now_ms

NORTH_M = 111_195  # in a degree
EAST_M = NORTH_M * math.cos(math.radians(53.32))


def degrees(x, y):
    return [-3.06 + x / EAST_M, 53.32 + y / NORTH_M]


def distance(point, a, b):
    point, a, b = complex(*point), complex(*a), complex(*b)
    return abs(a + (b - a) * min(1, max(0, ((point - a) / (b - a)).real)) - point)


class Features(Probe):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.local = cls.enterClassContext(Local(cls.program, cls.folder, CITY, ["--tls", "--mqtt"]))

    def holder(self, name, *rights):
        """Returns the cluster as the holder of a new token sees it, once every node knows the token."""
        holder = replace(self.local.cluster, token=self.api("PUT", "/v1/tokens/" + name, {"rights": rights}).body["secret"])
        self.window(self.put(), coming_second())
        return holder

    def test_each_change_in_bulk_stands_or_falls_by_itself(self) -> None:
        def listed() -> list[str]:
            names = []
            while page := self.api("GET", "/v1/queries?search=bulk&limit=2" + (f"&after={names[-1]}" if names else "")).body["queries"]:
                names += [one["id"] for one in page]
            return names

        self.assertEqual(self.api("PATCH", "/v1/queries", {"put": [query(id="bulk-" + letter) for letter in "dcba"]}).body["refused"], [])
        put = [query(id="bulk-b"), query(id="bulk-c", window_s=2), query(id="bulk-e", area=box(1, 1, 2, 2)), query(id="bulk-f")]
        reply = self.api("PATCH", "/v1/queries", {"delete": ["bulk-a", "bulk-z"], "put": put}, gateway=1).body
        self.assertEqual(({one["id"]: one["status"] for one in reply["refused"]}, reply["absent"]), ({"bulk-c": 409, "bulk-e": 422}, ["bulk-z"]))
        for bad in {"put": [query(id="bulk-b")]}, {"put": [query(id="bulk-g", window_s="1")]}, {"delete": ["bulk-b", *map(str, range(1000))]}:
            self.assertProblem(self.api("PATCH", "/v1/queries", {"delete": ["bulk-b"]} | bad), status=422)
        self.assertEqual(listed(), ["bulk-" + letter for letter in "bcdf"])

    def test_a_direction_goes_by_the_bearing_of_the_nearest_segment(self):
        line, random, second = [(-400, -100), (0, 0), (50, 300), (90, -200), (400, -200)], Random(2), coming_second() + 1000
        segments, area = list(zip(line, line[1:])), {"type": "LineString", "coordinates": [degrees(*corner) for corner in line]}
        registered = {way: self.put(area=area, width_m=120, direction=way) for way in ("along", "against")}
        sent, due = [], {"along": 0, "against": 0}
        while len(sent) < 3000:
            point, heading = (random.uniform(-450, 450), random.uniform(-250, 350)), random.randrange(360)
            (near, (a, b)), (next_near, _) = sorted((distance(point, *segment), segment) for segment in segments)[:2]
            turn = abs((heading - math.degrees(math.atan2(b[0] - a[0], b[1] - a[1])) + 180) % 360 - 180)
            if near < 58 and next_near - near > 0.1:
                sent.append(reading(time_ms=second, lon=degrees(*point)[0], lat=degrees(*point)[1], heading_deg=heading))
                due["along"] += turn <= 45
                due["against"] += turn >= 135
        self.assertEqual(set(self.send(*sent, *(twin | {"vehicle": "-" + twin["vehicle"], "heading_deg": None} for twin in sent))), {"saved"})
        self.assertEqual({way: self.window(registered[way], second + 1000)["count"] for way in due}, due)

    def test_a_corridor_that_crosses_itself_counts_what_is_within_half_its_width_once(self):
        line, random, second = [(-200, -200), (200, 200), (200, -200), (-200, 200), (-20, 60)], Random(1), coming_second()
        registered = self.put(area={"type": "LineString", "coordinates": [degrees(*corner) for corner in line]}, width_m=60)
        points = [(random.uniform(-260, 260), random.uniform(-260, 260)) for _ in range(4000)]
        away = {point: min(distance(point, a, b) for a, b in zip(line, line[1:])) for point in points}
        clear = [point for point in points if abs(away[point] - 30) > 1]  # a round end is made of straight edges
        self.send(*(reading(time_ms=second, lon=degrees(*point)[0], lat=degrees(*point)[1], speed_mps=away[point] / 10) for point in clear))
        answer = self.window(registered, second + 1000)
        self.assertEqual(answer["count"], sum(away[point] < 30 for point in clear))
        self.assertLess(answer["values"][-1]["speed_mps"], 3)

    def test_a_collection_is_registered_whole_or_not_at_all_and_may_be_repeated(self):
        def register(*areas):
            features = [{"type": "Feature", "properties": {"name": f"n{n}"}, "geometry": area} for n, area in enumerate(areas)]
            body = query(areas={"type": "FeatureCollection", "features": features}, id_prefix="ward-")
            del body["area"]
            return self.api("POST", "/v1/queries", body)

        west, east = box(east=-3.06), box(west=-3.06)
        self.assertProblem(register(west, {"type": "Polygon", "coordinates": [[[0, 0]]]}))
        self.assertEqual(self.api("GET", "/v1/queries/ward-n0").status, 404)
        for _ in range(2):
            self.assertIn(register(west, east).status, (200, 201))
        second = coming_second()
        self.send(*(reading(time_ms=second, lon=lon) for lon in (-3.07, -3.06, -3.05, -3.04)))
        self.assertEqual([self.window({"id": f"ward-n{n}"}, second + 1000)["count"] for n in range(2)], [2, 3])

    def test_the_least_speed_counts_and_the_least_count_is_enough(self):
        enough, too_few, second = self.put(min_speed_mps=5, min_count=2), self.put(min_speed_mps=5, min_count=3), coming_second()
        self.send(*(reading(time_ms=second, speed_mps=speed) for speed in (4.99, 5, 6)))
        self.assertEqual(self.window(enough, second + 1000)["count"], 2)
        withheld = self.window(too_few, second + 1000)
        self.assertEqual((withheld["status"], withheld.keys() & {"count", "values", "error"}), ("withheld", set()))

    def test_no_right_includes_another(self):
        gateway, station = self.local.cluster.gateways[0], self.local.cluster.stations[0]
        requests = {"send": ("POST", station + "/v1/readings", {"readings": []}), "read": ("GET", gateway + "/v1/export"),
                    "manage": ("PUT", gateway + "/v1/queries/mine", query()), "administer": ("GET", gateway + "/v1/tokens")}
        for held in requests:
            holder = self.holder("only-" + held, held)
            for needed, request in requests.items():
                self.assertIn(holder.call(*request).status, (200, 201) if held == needed else (403,), (held, needed))
            for way in (holder.stream_readings, partial(mqtt.publish, holder, mqtt.V5)):
                self.assertEqual(way(station, [(1, now_ms(), -30600000, 533200000, 0)], 5) == ["saved"], held == "send")
        for request in requests.values():
            self.assertProblem(replace(self.local.cluster, token="").call(*request), status=401)

    def test_revoking_a_token_ends_its_stream(self):
        holder = self.holder("passing", "read")
        url = holder.gateways[1] + "/v1/answers"
        with holder.open("GET", url, timeout=20) as response:
            self.assertEqual((response.status, self.api("DELETE", "/v1/tokens/passing").status), (200, 204))
            deadline = now_ms() + 10_000
            with suppress(*BROKEN):
                while response.readline() and now_ms() < deadline:
                    pass
            self.assertLess(now_ms(), deadline)
        self.assertProblem(holder.call("GET", url), status=401)

    def test_only_health_is_served_without_tls(self):
        gateway, plain = self.local.cluster.gateways[0], replace(self.local.cluster, tls=None)
        self.assertEqual(plain.call("GET", gateway + "/healthz").status, 200)
        self.assertNotEqual(plain.call("GET", gateway + "/v1/queries").status, 200)
        self.assertIn("CERTIFICATE_VERIFY_FAILED", replace(plain, tls=ssl.create_default_context()).call("GET", gateway + "/healthz").body)
