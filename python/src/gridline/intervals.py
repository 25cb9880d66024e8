"""Each reading counts alike, so a vehicle that reports often outweighs the others. The rules are those of Go's package track."""

import itertools
import logging
import math
import threading
import time
import zlib
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar, overload

import numpy as np
import pandas as pd

log = logging.getLogger("gridline")

_MAX_STEP_MS, _STEP_UNIT_MS = 120_000, 250
_MOST_MEASURED, _MOST_THINNED = 4096, 1 << 20
_LEAST_STEPS, _MOST_STEPS = 200, 1 << 18
_USUAL_TIME, _FREQUENT_TIMES, _LEAST_EXCESS = 0.75, 3, 0.2
_NEARLY = 0.9
_NUMBER = int, float, np.integer, np.floating

_Row = TypeVar("_Row", bound=Mapping[str, Any])


class Meter:
    """Measures the intervals of a sample of a feed's vehicles, and logs one warning if they are unequal. Threads can share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._last_ms: dict[str, float] = {}
        self._mask = 0  # It follows the vehicles whose hash has none of these bits.
        self._steps: Counter[int] = Counter()  # by length
        self._unjudged, self._warned = 0, False

    def note(self, readings: Iterable[tuple[str, float]]) -> None:
        """Takes each reading's vehicle and time."""
        with self._lock:
            for vehicle, time_ms in () if self._warned else readings:
                if not hash(vehicle) & self._mask and math.isfinite(time_ms):
                    self._follow(vehicle, time_ms)
            if self._unjudged >= _LEAST_STEPS:
                self._judge()

    def _follow(self, vehicle: str, time_ms: float) -> None:
        step = time_ms - self._last_ms.get(vehicle, -math.inf)
        if -_MAX_STEP_MS <= step <= 0:
            return
        self._last_ms[vehicle] = time_ms
        if 0 < step <= _MAX_STEP_MS:
            self._steps[max(1, round(step / _STEP_UNIT_MS))] += 1
            self._unjudged += 1
        elif len(self._last_ms) > _MOST_MEASURED:
            present = {name: ms for name, ms in self._last_ms.items() if ms >= time_ms - _MAX_STEP_MS}
            if len(present) > _MOST_MEASURED // 2:
                self._mask = 2 * self._mask + 1
                self._halve()
            self._last_ms = {name: ms for name, ms in present.items() if not hash(name) & self._mask}

    def _halve(self) -> None:
        self._steps = Counter({length: count // 2 for length, count in self._steps.items() if count > 1})

    def _judge(self) -> None:
        self._unjudged, lengths, count = 0, sorted(self._steps), self._steps.total()
        if count < _LEAST_STEPS:
            return
        times = list(itertools.accumulate(length * self._steps[length] for length in lengths))
        common = next(length for length, total in zip(lengths, times) if total >= _USUAL_TIME * times[-1])
        frequent = [length for length in lengths if length <= common // _FREQUENT_TIMES]
        readings, time_share = sum(self._steps[length] for length in frequent) / count, times[len(frequent) - 1] / times[-1] if frequent else 0
        if readings - time_share >= _LEAST_EXCESS:
            self._warned, every_s = True, max(1, round(common * _STEP_UNIT_MS / 1000))
            log.warning(
                "vehicles that report often send %.0f%% of the readings for %.0f%% of the time on the road, and outweigh those that report every %d s: "
                "pass the readings through gridline.Thinner(%d).keep", 100 * readings, 100 * time_share, every_s, every_s)
        elif count > _MOST_STEPS:
            self._halve()


class Thinner:
    """Keeps one reading of each vehicle in each interval of `every_s`, so that all weigh alike. All of a vehicle's must pass through one. Threads can share it."""

    def __init__(self, every_s: float) -> None:
        if not 0.1 <= every_s <= 3600:
            raise ValueError("every_s must be from 0.1 to 3600")
        self._every_ms, self._lock = 1000 * every_s, threading.Lock()
        self._recent: dict[tuple[str, float], tuple[float, ...]] = {}  # by vehicle and interval, the times kept; a NaN says that another was left out
        self._older: dict[tuple[str, float], tuple[float, ...]] = {}
        self._recent_since = time.monotonic()

    @overload
    def keep(self, readings: pd.DataFrame) -> pd.DataFrame: ...
    @overload
    def keep(self, readings: Iterable[_Row]) -> list[_Row]: ...
    def keep(self, readings: pd.DataFrame | Iterable[_Row]) -> pd.DataFrame | list[_Row]:
        """Returns the readings to send. They may be minutes out of order. One without a vehicle or a time is kept, so that a station names its fault."""
        with self._lock:
            if 1000 * (time.monotonic() - self._recent_since) > max(self._every_ms, _MAX_STEP_MS):
                self._forget_older()
            if isinstance(readings, pd.DataFrame):
                return readings.loc[[self._keeps(*row) for row in zip(readings["vehicle"].tolist(), readings["time_ms"].tolist())]]
            return [r for r in readings if self._keeps(r.get("vehicle"), r.get("time_ms"))]

    def _keeps(self, vehicle: Any, time_ms: Any) -> bool:
        if pd.isna(vehicle) or not isinstance(time_ms, _NUMBER) or not math.isfinite(time_ms):
            return True
        name, time_ms = str(vehicle), float(time_ms)
        number = (time_ms + zlib.crc32(name.encode())) // self._every_ms
        kept = self._kept_in(name, number) or (time_ms,)
        if time_ms not in kept and len(kept) == 1:  # Two reports of a vehicle that reports about once an interval may fall in the same interval.
            # A backlog may bring an interval's first reading when only its last has been seen. The next interval then shows what lies between.
            frequent = time_ms < kept[0] and any(map(math.isnan, self._kept_in(name, number + 1)))
            kept += (math.nan if frequent or abs(time_ms - kept[0]) < _NEARLY * self._every_ms else time_ms,)
        self._recent[name, number] = kept
        if len(self._recent) >= _MOST_THINNED:
            self._forget_older()
        return time_ms in kept

    def _kept_in(self, name: str, interval: float) -> tuple[float, ...]:
        return self._recent.get((name, interval)) or self._older.get((name, interval), ())

    def _forget_older(self) -> None:
        self._recent, self._older, self._recent_since = {}, self._recent, time.monotonic()
