"""A made-up map, and the rule that matches a reading to one of its segments, written from the manual's arithmetic."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

import numpy

KINDS = {"motorway": (0, 3600), "trunk": (1024, 3000), "primary": (1280, 2800), "secondary": (1536, 2800), "tertiary": (1792, 2200), "minor": (2048, 1400)}
COMPASS = ["northbound", "eastbound", "southbound", "westbound"]
SIN, COS = (numpy.array([round(16384 * of(math.radians(degrees))) for degrees in range(361)]) for of in (math.sin, math.cos))
NO_CANDIDATE = 1 << 40


def over(a: int, b: int) -> int:
    """Divides towards zero."""
    return abs(a) // b * (1 if a >= 0 else -1)


@dataclass(frozen=True)
class Street:
    name: str
    line: tuple[tuple[int, int], ...]
    compass: int
    kind: str
    one_way: bool
    limits: tuple[int, int]  # along and against the line, or 0

    def segments(self) -> list[str]:
        return [f"{self.name}-{COMPASS[(self.compass + turn) % 4]}" for turn in ((0,) if self.one_way else (0, 2))]

    def feature(self) -> dict:
        limits = {name: limit / 100 for name, limit in zip(("limit_mps", "limit_back_mps"), self.limits[:2 - self.one_way]) if limit}
        return {"type": "Feature", "id": self.name, "geometry": {"type": "LineString", "coordinates": [[x / 1e7, y / 1e7] for x, y in self.line]},
                "properties": {"name": self.name, "kind": self.kind, "one_way": self.one_way, **limits}}

    def pieces(self) -> Iterator[tuple[int, int, int, int]]:
        for (ax, ay), (bx, by) in zip(self.line, self.line[1:]):
            n = (max(abs(bx - ax), abs(by - ay)) + 32767) // 32768
            for i in range(n):
                yield ax + over((bx - ax) * i, n), ay + over((by - ay) * i, n), ax + over((bx - ax) * (i + 1), n), ay + over((by - ay) * (i + 1), n)


def invent_streets(random: Random, box: tuple[int, int, int, int], hot_spot: tuple[int, int], count: int) -> list[Street]:
    """Every third street runs close beside the one before, and the first crosses the hot spot."""
    streets = []
    for number in range(count):
        if number % 3 == 2:
            shift, compass = random.choice([300, 900, 2500]), streets[-1].compass
            line = [(x + shift, y + shift) for x, y in streets[-1].line]
        else:
            compass = random.randrange(4) if number else 1
            line = [(random.randrange(box[0] + 70_000, box[2] - 70_000), random.randrange(box[1] + 70_000, box[3] - 70_000)) if number else hot_spot]
            for _ in range(steps := random.randint(1, 3)):
                angle, length = math.radians(90 * compass + random.uniform(-10, 10)), random.randint(20_000, 60_000) / steps
                line.append((line[-1][0] + round(length * math.sin(angle)), line[-1][1] + round(length * math.cos(angle))))
        limits = random.choice([0, 833, 1389, 2778]), random.choice([0, 1389])
        streets.append(Street(f"road{number}", tuple(line), compass, random.choice(list(KINDS)), random.random() < 0.3, limits))
    return streets


@dataclass
class Map:
    streets: list[Street]
    accuracy_m: int
    left_hand: bool
    since_ms: int = 0

    def body(self) -> dict:
        features = [street.feature() for street in self.streets]
        return {"streets": {"type": "FeatureCollection", "total": len(features), "features": features}, "accuracy_m": self.accuracy_m, "left_hand": self.left_hand}

    def segments(self) -> list[str]:
        return [segment for street in sorted(self.streets, key=lambda street: street.name) for segment in street.segments()]

    def match(self, x: numpy.ndarray, y: numpy.ndarray, speed: numpy.ndarray, heading: numpy.ndarray) -> tuple[numpy.ndarray, numpy.ndarray]:
        """Returns each reading's place in segments(), or -1, and whether that was a close call. A reading without a heading has -1."""
        spread = math.isqrt((100 * self.accuracy_m) ** 2 + 250**2) * 1000 // 4453
        chosen, score = numpy.full(len(x), -1, numpy.int16), numpy.full(len(x), NO_CANDIDATE)
        own_misfit, rival_misfit, number = score.copy(), score.copy(), 0
        for street in sorted(self.streets, key=lambda street: street.name):
            (west, south), (east, north), margin = numpy.min(street.line, axis=0), numpy.max(street.line, axis=0), 60 * spread
            near = numpy.flatnonzero((x >= int(west) - margin) & (x <= int(east) + margin) & (y >= int(south) - margin) & (y <= int(north) + margin))
            v, (penalty, usual) = speed[near].astype(numpy.int64), KINDS[street.kind]
            limit = max(limit or usual for limit in street.limits[:2 - street.one_way])
            for misfit in self.misfits(street, spread, x[near].astype(numpy.int64), y[near].astype(numpy.int64), v, heading[near])[:2 - street.one_way]:
                misfit[misfit >= 14336] = NO_CANDIDATE
                scored = misfit + numpy.minimum(penalty + 4 * numpy.maximum(v - (11 * limit // 10 + 200), 0), 6144)
                wins = scored < score[near]
                rival_misfit[near] = numpy.minimum(rival_misfit[near], numpy.where(wins, own_misfit[near], misfit))
                chosen[near[wins]], score[near[wins]], own_misfit[near[wins]] = number, scored[wins], misfit[wins]
                number += 1
        return chosen, (chosen >= 0) & (rival_misfit < own_misfit + 1024)

    def misfits(self, street: Street, spread: int, x: numpy.ndarray, y: numpy.ndarray, v: numpy.ndarray, h: numpy.ndarray) -> numpy.ndarray:
        reach, weight = min(5 * spread, 3 * spread + 270), 67108864 // spread**2
        least = numpy.full((2, len(x)), NO_CANDIDATE)
        for px, py, qx, qy in street.pieces():
            mx, my = px + qx >> 1, py + qy >> 1
            d, r = divmod(abs(my), 10_000_000)
            c = int(COS[d] - (COS[d] - COS[d + 1]) * r // 10_000_000)
            e, n = (qx - px) * c, (qy - py) * 16384
            length = math.isqrt(e * e + n * n)
            ux, uy = over(e * 16384, length), over(n * 16384, length)
            dot = numpy.where(h >= 0, SIN[h] * ux + COS[h] * uy >> 14, 0)
            along = (x - mx) * over(ux * c, 16384) + (y - my) * uy - 4 * (spread * numpy.maximum(800 - v, 0) // 800) * dot
            right = ((x - mx) * over(uy * c, 16384) - (y - my) * ux) * (-1 if self.left_hand else 1)
            square = (abs(right) >> 16) ** 2 + 2 * (numpy.maximum(abs(along) - length // 2, 0) >> 16) ** 2
            for best, t, wrong_side in (least[0], 16384 - dot, right < 0), (least[1], 16384 + dot, right > 0):
                misfit = (square * weight >> 17) + numpy.where(h >= 0, numpy.minimum(2 * t, 2560 + (3 * t >> 3)), 0) + wrong_side
                numpy.minimum(best, numpy.where(square <= reach * reach, misfit, NO_CANDIDATE), out=best)
        return least
