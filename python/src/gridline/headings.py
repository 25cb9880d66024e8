"""Gives headings to the readings that lack one, where a vehicle's positions and stated speeds agree on it.

It is the Go sender's filler, which internal/model/track explains. The same test vectors hold both.
"""

import math
import threading
import time
from collections.abc import Iterable

_MAX_STEP_MS = 120_000
_MAX_VEHICLES = 1 << 19  # in each of two generations
_METRES_PER_DEGREE = 111_320
_STANDING_MPS = 0.995  # Speeds are saved in hundredths.
_LEG_METRES = 20
_WANDER_METRES = 40
_NOISE_METRES = 10
_VOUCHED_S = 5
_REVERSAL_DEGREES = 120

Fix = tuple[str, float, float, float, float, float | None]
"""A reading's vehicle, time_ms, lon, lat, speed_mps and heading_deg."""


def _offset(start: Fix, end: Fix) -> tuple[float, float]:
    return (end[2] - start[2]) * math.cos((start[3] + end[3]) * (math.pi / 360)) * _METRES_PER_DEGREE, (end[3] - start[3]) * _METRES_PER_DEGREE


def _reach(a: Fix, b: Fix) -> float:
    seconds = abs(b[1] - a[1]) / 1000
    return _NOISE_METRES + (max(a[4], b[4]) + min(seconds / 2, 15)) * seconds


def _bearing(east: float, north: float) -> int:
    return math.floor(math.degrees(math.atan2(east, north)) + 0.5) % 360


def _turn(a: int, b: int) -> int:
    return min((a - b) % 360, (b - a) % 360)


class _Track:
    """What a vehicle's readings so far say about its next."""

    __slots__ = ("driven", "east", "heading", "last", "north", "place", "since_ms", "stray_ms")

    def __init__(self, fix: Fix) -> None:
        self.restart(fix, None)

    def restart(self, fix: Fix, heading: int | None) -> int | None:
        self.last = self.place = fix  # its last good fix, and the last at which it moved or stated a heading
        self.heading, self.since_ms = heading, fix[1]
        self.stray_ms = self.east = self.north = self.driven = 0.0
        return heading

    def follow(self, fix: Fix) -> int | None:
        """Returns the heading of a reading that states none."""
        time_ms, last = fix[1], self.last
        if time_ms - last[1] > _MAX_STEP_MS:
            return self.restart(fix, None)
        is_old = time_ms <= last[1] or time_ms <= self.stray_ms
        if not is_old and (last[4] >= _STANDING_MPS or fix[4] >= _STANDING_MPS):
            return self._drive(fix)
        step = _offset(last, fix)
        metres = math.hypot(*step)
        if metres > 2 * _WANDER_METRES and metres > _reach(last, fix):
            return None
        if not is_old:
            if metres >= _WANDER_METRES and self._comes_back(fix, _bearing(*step)):
                return self._stray(fix)
            self.last, self.stray_ms = fix, 0
        return self._recall(fix)

    def _recall(self, fix: Fix) -> int | None:
        return self.heading if self.since_ms <= fix[1] <= self.last[1] and self._holds_at(fix) else None

    def _holds_at(self, fix: Fix) -> bool:
        if self.heading is None or fix is self.place:
            return True
        east, north = _offset(self.place, fix)
        return math.hypot(east, north) < _WANDER_METRES or _turn(_bearing(east, north), self.heading) <= 30

    def _comes_back(self, fix: Fix, bearing: int) -> bool:
        if self.heading is None or _turn(bearing, self.heading) <= _REVERSAL_DEGREES:
            return False
        return math.hypot(*_offset(self.place, fix)) >= _WANDER_METRES and self._holds_at(fix)

    def _drive(self, fix: Fix) -> int | None:
        last, mps = self.last, fix[4]
        seconds = (fix[1] - last[1]) / 1000
        east, north = _offset(last, fix)
        if math.hypot(east, north) > _reach(last, fix):
            return self._stray(fix)
        if not self._holds_at(last):
            self.heading, self.since_ms = None, fix[1]
        east, north, heading = east + self.east, north + self.north, self.heading
        metres, driven = math.hypot(east, north), self.driven + (last[4] + mps) / 2 * min(seconds, _VOUCHED_S)
        leg = _WANDER_METRES if mps < _STANDING_MPS and heading is not None else _LEG_METRES
        if driven > 2 * metres and driven > 2 * leg:
            return self.restart(fix, None)
        if metres < leg:
            self.last = self.place = fix
            self.stray_ms, self.east, self.north, self.driven = 0, east, north, driven
            return heading
        bearing = _bearing(east, north)
        if heading is not None and not self.stray_ms and _turn(bearing, heading) > _REVERSAL_DEGREES:
            return self._stray(fix)
        return self.restart(fix, bearing)

    def _stray(self, fix: Fix) -> int | None:
        if self.stray_ms:
            return self.restart(fix, None)
        self.stray_ms = fix[1]
        return None


class Filler:
    """Remembers the vehicles of the last few minutes. Threads can share one."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._recent: dict[str, _Track] = {}
        self._older: dict[str, _Track] = {}
        self._since_ms = -math.inf

    def fill(self, fixes: Iterable[Fix]) -> list[float | None]:
        """Takes each vehicle's readings in order of time, and returns their headings. One that is stated never changes."""
        now_ms, headings = time.time() * 1000, []
        with self._lock:
            if abs(now_ms - self._since_ms) > _MAX_STEP_MS:
                self._older, self._recent, self._since_ms = self._recent, {}, now_ms
            for fix in fixes:
                vehicle, time_ms, lon, lat, mps, heading = fix
                # A station refuses anything else, and it must not spoil the track.
                if 0 <= time_ms <= now_ms + _MAX_STEP_MS and -180 <= lon <= 180 and -90 <= lat <= 90 and 0 <= mps < 164:
                    track = self._recent.get(vehicle) or self._renew(fix)
                    if heading is None:
                        heading = track.follow(fix)
                    elif 0 <= heading <= 360 and time_ms >= track.last[1]:
                        track.restart(fix, int(heading + 0.5) % 360)
                headings.append(heading)
        return headings

    def _renew(self, fix: Fix) -> _Track:
        track = self._older.get(fix[0]) or _Track(fix)
        if len(self._recent) >= _MAX_VEHICLES:
            self._older, self._recent = self._recent, {}
        self._recent[fix[0]] = track
        return track
