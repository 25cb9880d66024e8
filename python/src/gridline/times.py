"""Converts between pandas's times and the Unix milliseconds of the API."""

from datetime import datetime
from functools import lru_cache

import pandas as pd

Time = datetime | str

_CLOCK_MARGIN = pd.Timedelta(minutes=1)


def millis(time: Time, tz: str = "UTC") -> int:
    """A time without a zone of its own is taken to be in `tz`."""
    stamp = pd.Timestamp(time)
    return (stamp if stamp.tzinfo else stamp.tz_localize(tz)).value // 1_000_000


def millis_of_moment(time: Time, name: str, city_tz: str | None) -> int:
    """Is `millis` for a call that has no `tz`. Text is on the city's clocks. Any other time without a zone may be on this machine's, so those must agree."""
    stamp, tz = pd.Timestamp(time), city_tz or "UTC"
    is_clear = stamp.tzinfo or city_tz and isinstance(time, str)
    if not is_clear and stamp.to_pydatetime(warn=False).astimezone().utcoffset() != stamp.tz_localize(tz).utcoffset():
        raise ValueError(f"`{name}` has no time zone: give it one, as by datetime.now().astimezone()")
    return millis(stamp, tz)


def millis_of_past(time: Time, name: str, tz: str) -> int:
    """Refuses a time without a zone that lies ahead in `tz`, and so was meant in another."""
    ms = millis(time, tz)
    if not pd.Timestamp(time).tzinfo and timestamp(ms) > pd.Timestamp.now("UTC") + _CLOCK_MARGIN:
        raise ValueError(f"`{name}` has no time zone, and lies ahead in {tz}: give it one, or set `tz`")
    return ms


def equal_steps(from_ms: int, to_ms: int, step_s: int, tz: str) -> list[dict[str, int]]:
    """Divides the whole steps between two times into runs of one length.

    Steps of whole days from midnight follow the clocks, so the one in which those change is a run of its own.
    """

    def midnight(day: pd.Timestamp) -> int:
        return min(day.tz_localize(tz, ambiguous=summer, nonexistent="shift_forward").value for summer in (True, False)) // 1_000_000

    day = timestamp(from_ms).tz_convert(tz).tz_localize(None).normalize()
    if step_s % 86400 or midnight(day) != from_ms:
        end_ms = to_ms - (to_ms - from_ms) % (1000 * step_s)
        return [{"from_ms": from_ms, "to_ms": end_ms, "step_s": step_s}] if end_ms > from_ms else []
    runs: list[dict[str, int]] = []
    while (end_ms := midnight(day := day + pd.Timedelta(seconds=step_s))) <= to_ms:
        length_s = (end_ms - from_ms) // 1000
        if not runs or runs[-1]["step_s"] != length_s:
            runs.append({"from_ms": from_ms, "step_s": length_s})
        runs[-1]["to_ms"] = from_ms = end_ms
    return runs


@lru_cache(maxsize=4096)  # the answers of a second share their times
def timestamp(ms: int) -> pd.Timestamp:
    return pd.Timestamp(ms, unit="ms", tz="UTC")
