"""What the probes of the public API share: a small city, and short ways to send, ask and listen."""

import itertools
import os
import shutil
import tempfile
import time
import unittest
from pathlib import Path

from local import Local
from run import build
from wire import events, now_ms

WEST, SOUTH, EAST, NORTH = -3.09, 53.30, -3.03, 53.34
CITY = {"bbox": [WEST, SOUTH, EAST, NORTH],
        "stations": [{"id": n, "lon": -3.08 + n % 3 * 0.02, "lat": 53.31 + n // 3 * 0.02} for n in range(6)]}
numbers = itertools.count(1)


def box(west=WEST, south=SOUTH, east=EAST, north=NORTH):
    return polygon([west, south], [east, south], [east, north], [west, north], [west, south])


def polygon(*points):
    return {"type": "Polygon", "coordinates": [list(points)]}


def past_the_corner():
    """An area with no point in the city, but so near that it is not refused."""
    return polygon([EAST - 0.01, NORTH + 1], [EAST + 1, NORTH - 0.01], [EAST + 1, NORTH + 1], [EAST - 0.01, NORTH + 1])


def query(**changes):
    return {"area": box(), "quantiles": [0, 0.5, 1], "window_s": 1, "refresh_s": 1, "epsilon": 0} | changes


def reading(**changes):
    return {"vehicle": str(next(numbers)), "time_ms": now_ms(), "lon": -3.06, "lat": 53.32, "speed_mps": 10} | changes


def coming_second():
    """A second in which nothing has been sent yet, and for which nothing can be late."""
    return (now_ms() // 1000 + 2) * 1000


class Probe(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(tempfile.mkdtemp(prefix="gridline-probe-"))
        cls.addClassCleanup(shutil.rmtree, cls.folder)
        cls.program = os.environ.get("GRIDLINE_PROGRAM") or build(cls.folder)

    def fresh(self, city=CITY):
        """Starts a cluster for this test alone."""
        self.local = self.enterContext(Local(self.program, self.folder / str(next(numbers)), city))
        return self.local

    def api(self, method, path, body=None, gateway=0, **options):
        return self.local.cluster.call(method, self.local.cluster.gateways[gateway] + path, body, **{"timeout": 15} | options)

    def post(self, body, station=0, **options):
        return self.local.cluster.call("POST", self.local.cluster.stations[station] + "/v1/readings", body, timeout=15, **options)

    def send(self, *readings, station=0):
        reply = self.post({"readings": readings}, station)
        self.assertEqual(reply.status, 200, reply.body)
        self.assertEqual(reply.body["saved"] + len(reply.body["others"]), len(readings))
        others = {other["index"]: other["status"] for other in reply.body["others"]}
        return [others.get(index, "saved") for index in range(len(readings))]

    def put(self, **changes):
        reply = self.api("PUT", f"/v1/queries/q{next(numbers)}", query(**changes))
        self.assertEqual(reply.status, 201, reply.body)
        return reply.body

    def watch(self, parameters, gateway=0, headers=None):
        """Subscribes at once, and returns the answers, each with its event's id under "id"."""
        cluster, deadline = self.local.cluster, time.monotonic() + 60
        response = self.enterContext(cluster.open("GET", f"{cluster.gateways[gateway]}/v1/answers?{parameters}", headers=headers, timeout=20))
        self.assertEqual(response.status, 200)
        self.assertIn("text/event-stream", response.getheader("Content-Type"))
        in_time = itertools.takewhile(lambda _: time.monotonic() < deadline, events(response))
        return (answer | {"id": event_id} for event_id, answer in in_time if answer)

    def window(self, registered, end_ms):
        return next(self.watch(f"query={registered['id']}&after_ms={end_ms - 1}"))

    def assertProblem(self, reply, naming="", status=None):
        self.assertIn(reply.status, [status] if status else range(400, 500), reply.body)
        self.assertIn("application/problem+json", reply.headers.get("content-type", ""), reply.body)
        self.assertEqual(reply.body["status"], reply.status)
        self.assertIn(naming, reply.body["detail"])
