"""Converts between pandas's times and the Unix milliseconds of the API."""

from datetime import datetime
from functools import lru_cache

import pandas as pd

Time = datetime | str


def millis(time: Time, tz: str = "UTC") -> int:
    """A time without a zone of its own is taken to be in `tz`."""
    stamp = pd.Timestamp(time)
    return (stamp if stamp.tzinfo else stamp.tz_localize(tz)).value // 1_000_000


@lru_cache(maxsize=4096)  # the answers of a second share their times
def timestamp(ms: int) -> pd.Timestamp:
    return pd.Timestamp(ms, unit="ms", tz="UTC")
