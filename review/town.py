"""A seeded town that is made to be awkward: its areas, the places where readings fall, and its queries."""

import json
import math
import sys
from random import Random

import geometry

# One box is ordinary, one lies across both the equator and the prime meridian, and one is far south and east.
BOXES = [(-30900000, 533000000, -30300000, 533400000), (-230000, -170000, 210000, 190000),
         (1747000000, -413200000, 1747500000, -412800000)]
BIN_S = 5
# Refreshes and windows for which a small area is counted 5 to 60 s at a time, and one pair for which it cannot be.
SELDOM = [(5, 5), (5, 35), (10, 10), (10, 25), (15, 40), (20, 30), (20, 60), (30, 45), (60, 15), (60, 80), (60, 90), (60, 120), (30, 300), (10, 13)]


def seldom(random: Random) -> dict:
    """The settings of a street. With history, nothing longer than a bin is counted at a time."""
    refresh, window = random.choice(SELDOM)
    return {"refresh_s": refresh, "window_s": window, "weight": random.choice(("distance", "distance", "time")), "history": random.random() < 0.3}


def rectangle(west, south, east, north):
    return [(west, south), (east, south), (east, north), (west, north), (west, south)]


class Town:
    def __init__(self, seed):
        self.random = Random(seed)
        self.box = BOXES[seed % len(BOXES)]
        self.stadium = self.anywhere()
        self.areas = self.make_areas()
        self.places = self.make_places()
        self.crowd = [place for _ in range(300) if self.holds(place := self.near(self.stadium, 6000))]

    def city_file(self, stations):
        spots = [self.anywhere() for _ in range(stations)]
        return {"bbox": [edge / 1e7 for edge in self.box], "history_bin_s": BIN_S,
                "stations": [{"id": i, "lon": x / 1e7, "lat": y / 1e7} for i, (x, y) in enumerate(spots)]}

    def holds(self, point):
        west, south, east, north = self.box
        return west <= point[0] <= east and south <= point[1] <= north

    def anywhere(self):
        west, south, east, north = self.box
        return self.random.randint(west, east), self.random.randint(south, north)

    def near(self, point, reach):
        return point[0] + self.random.randint(-reach, reach), point[1] + self.random.randint(-reach, reach)

    def star(self, centre, radius, corners, snap=20):
        """Its corners are snapped so that whole points lie on its edges. It holds a disc of 0.4 radii, given 8 corners."""
        ring = []
        for corner in range(corners):
            angle, reach = 2 * math.pi * corner / corners, radius * self.random.uniform(0.5, 1) / snap
            ring.append((centre[0] + snap * round(reach * math.cos(angle)), centre[1] + snap * round(reach * math.sin(angle))))
        return (ring + ring[:1])[::self.random.choice((1, -1))]

    def make_areas(self):
        west, south, east, north = self.box
        areas = [
            [[rectangle(*self.box)]],
            [[rectangle(-1799000000, -890000000, 1799000000, 890000000)]],
            [[rectangle(east, south, east + 50000, north)]],  # shares only an edge with the city
            [[[(east - 9000, north + 50000), (east + 50000, north - 9000), (east + 50000, north + 50000), (east - 9000, north + 50000)]]],  # passes its corner
            [[[(west, south), (east, north), (east - 3, north), (west, south)]]],  # a sliver
            [[self.star(self.anywhere(), 150000, 2000, snap=1)]],
            [[self.star((west, north), 200000, 9)]],
        ]
        for radius in (3000, 8000, 40000):
            areas.append([[self.star(self.near(self.stadium, 2000), radius, 8)]])
        for _ in range(5):
            centre, radius = self.anywhere(), self.random.randint(20000, 250000)
            x, y = self.anywhere()
            holed = [self.star(centre, radius, 12), self.star(centre, radius // 3, 8)]
            areas += [
                [[self.star(self.anywhere(), radius, self.random.randint(3, 40))]],
                [holed],
                [holed, [self.star(centre, radius // 9, 5)]],  # an island in the hole
                [[self.star((x - 60000, y), 50000, 7)], [self.star((x + 60000, y), 50000, 5)]],
                [[rectangle(x, y, x + self.random.randint(1, 300), y + self.random.randint(1, 300))]],
            ]
        return areas

    def make_places(self):
        """Half are anywhere. The rest are on a vertex or an edge of some area, or one unit off it."""
        places = [self.anywhere() for _ in range(3000)]
        for area in self.areas:
            edges = [edge for ring in geometry.rings(area) for edge in geometry.edges(ring)]
            for a, b in self.random.choices(edges, k=25):
                on_edge = geometry.point_on_edge(self.random, a, b)
                places += [a, on_edge, self.near(a, 1), self.near(on_edge, 1)]
        return [place for place in places if self.holds(place)]

    def route(self, random):
        """The places of one vehicle: mostly a few metres apart, and one far away."""
        start = random.choice(self.places)
        steps = [(start[0] + 700 * step, start[1] - 450 * step) for step in range(8)]
        return [place for place in steps if self.holds(place)] + [random.choice(self.places)]

    def query(self, random, area=None):
        quantiles = {0, 1, 0.5, 0.99, 0.07, 0.001, round(random.random(), 4)}
        query = {"area": geometry.to_geojson(area or random.choice(self.areas)),
                 "quantiles": random.sample(sorted(quantiles), random.randint(1, 5)),
                 "window_s": random.choice((1, 1, 2, 3, 7, 13, 31, 60, 131)), "refresh_s": random.choice((1, 1, 1, 2, 3, 7)),
                 "epsilon": random.choice((0, 0, 0.0001, 0.01, 0.01, 0.05, 0.2, 0.5))}
        extra = random.choice(({}, {}, {}, {}, {"patience_s": 2}, {"patience_s": 12}, {"min_speed_mps": 13.88}, {"min_count": 40}))
        return query | extra | self.measures(random)

    def street(self, random: Random) -> dict:
        """A small area, in the crowd or far from it."""
        return self.query(random, random.choice(self.areas[7:10] * 2 + self.areas[14::5])) | seldom(random)

    def measures(self, random):
        choices = {"heading_deg": ([315, 45], [45, 314], [0, 0], [359, 0], [0, 359], [46, 45]),
                   "classes": (["bus"], ["other", "bicycle"], ["car", "truck", "tram"]),
                   "weight": ("distance", "distance", "time"),
                   "thresholds_mps": ([13.88], [163.8, 0, 13.87], [50, 12])}
        return {field: random.choice(values) for field, values in choices.items() if random.random() < 0.35}

    def speed(self, random):
        """Many ties: standing traffic, the speed limit and both extremes."""
        return random.choice((0, 1388, 1388, 16380, random.randint(0, 16380), random.randint(800, 2000), random.randint(800, 2000)))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: town.py SEED STATIONS > city.json")
    print(json.dumps(Town(int(sys.argv[1])).city_file(int(sys.argv[2]))))
