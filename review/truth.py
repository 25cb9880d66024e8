"""What the right answers are, worked out from nothing but what the stations said of each reading."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from fractions import Fraction
from functools import cache
from itertools import accumulate, chain
from operator import mul

import geometry
from wire import attributes


class Truth:
    def __init__(self, batches):
        self.verdicts = defaultdict(set)
        for batch in batches:
            for reading, verdict in zip(batch["readings"], batch["verdicts"]):
                self.verdicts[tuple(reading)].add(verdict)
        self.saved, self.doubtful = defaultdict(list), defaultdict(list)  # by second
        for reading, verdicts in self.verdicts.items():
            _, time_ms, x, y, speed = reading
            if "saved" in verdicts:
                self.saved[time_ms // 1000].append(((x, y), speed, attributes(reading)))
            elif "late" not in verdicts and verdicts & {"unknown", "expired"}:
                self.doubtful[time_ms // 1000].append(((x, y), speed, attributes(reading)))
        self.places = {(x, y) for _, _, x, y, _ in self.verdicts}
        self.views, self.insides = {}, {}

    def view(self, query):
        """Returns a function from a window to its sorted saved speeds, and the number of readings that may count too."""
        key = repr([query.get(field) for field in ("area", "min_speed_mps", "heading_deg", "classes")])
        if key not in self.views:
            self.views[key] = self.make_view(query)
        return self.views[key]

    def inside(self, geojson):
        if (key := repr(geojson)) not in self.insides:
            area = geometry.from_geojson(geojson)
            west, south, east, north = geometry.bounds(area)
            self.insides[key] = {(x, y) for x, y in self.places if west <= x <= east and south <= y <= north and geometry.contains(area, (x, y))}
        return self.insides[key]

    def make_view(self, query):
        inside, least_speed = self.inside(query["area"]), round(query.get("min_speed_mps", 0) * 100)

        @cache
        def matches(heading, kind):
            if "heading_deg" in query:
                first, last = query["heading_deg"]
                if heading is None or (heading - first) % 360 > (last - first) % 360:
                    return False
            return kind in query.get("classes", [kind])

        def select(readings):
            return sorted(speed for place, speed, more in readings if place in inside and speed >= least_speed and matches(*more))

        @cache
        def one_second(second):
            return select(self.saved.get(second, ())), len(select(self.doubtful.get(second, ())))

        def window(start_ms, end_ms):
            seconds = [one_second(second) for second in range(start_ms // 1000, end_ms // 1000)]
            return sorted(chain.from_iterable(speeds for speeds, _ in seconds)), sum(doubtful for _, doubtful in seconds)

        return window


class Weighted:
    """Sorted speeds, weighed by time or by distance."""

    def __init__(self, speeds, weight):
        by_distance = weight == "distance"
        self.speeds = speeds
        self.running = [0, *accumulate(speeds)] if by_distance else range(len(speeds) + 1)
        self.total = self.running[-1]
        self.moment = sum(map(mul, speeds, speeds)) if by_distance else sum(speeds)

    def below(self, speed):
        return Fraction(self.running[bisect_left(self.speeds, speed)], self.total)

    def upto(self, speed):
        return Fraction(self.running[bisect_right(self.speeds, speed)], self.total)

    def percentile(self, q):
        return self.speeds[bisect_left(self.running, max(1, math.ceil(q * self.total))) - 1]
