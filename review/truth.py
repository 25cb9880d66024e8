"""What the right answers are, worked out from nothing but what the stations said of each reading."""

from collections import defaultdict
from functools import cache
from itertools import chain

import geometry


class Truth:
    def __init__(self, batches):
        self.verdicts = defaultdict(set)
        for batch in batches:
            for reading, verdict in zip(batch["readings"], batch["verdicts"]):
                self.verdicts[tuple(reading)].add(verdict)
        self.saved, self.doubtful = defaultdict(list), defaultdict(list)  # by second
        for (_, time_ms, x, y, speed), verdicts in self.verdicts.items():
            if "saved" in verdicts:
                self.saved[time_ms // 1000].append(((x, y), speed))
            elif "late" not in verdicts and verdicts & {"unknown", "expired"}:
                self.doubtful[time_ms // 1000].append(((x, y), speed))
        self.places = {(x, y) for _, _, x, y, _ in self.verdicts}
        self.views = {}

    def view(self, query):
        """Returns a function from a window to its sorted saved speeds, and the number of readings that may count too."""
        key = repr(query["area"]), query.get("min_speed_mps", 0)
        if key not in self.views:
            self.views[key] = self.make_view(geometry.from_geojson(query["area"]), round(key[1] * 100))
        return self.views[key]

    def make_view(self, area, least_speed):
        west, south, east, north = geometry.bounds(area)
        inside = {(x, y) for x, y in self.places if west <= x <= east and south <= y <= north and geometry.contains(area, (x, y))}

        def select(readings):
            return sorted(speed for place, speed in readings if place in inside and speed >= least_speed)

        @cache
        def one_second(second):
            return select(self.saved.get(second, ())), len(select(self.doubtful.get(second, ())))

        def window(start_ms, end_ms):
            seconds = [one_second(second) for second in range(start_ms // 1000, end_ms // 1000)]
            return sorted(chain.from_iterable(speeds for speeds, _ in seconds)), sum(doubtful for _, doubtful in seconds)

        return window
