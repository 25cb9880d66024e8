"""Travel times and bottlenecks as tables. They are estimates, and have no proved bound."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypedDict

import pandas as pd

from .answers import Unit, per_mps

Place = str | tuple[float, float]
"""A junction such as "Main Street & Quay", a street, a segment's id, or a longitude and latitude."""


class Trip(TypedDict, total=False):
    """What else names a route."""

    via: Sequence[Place]
    """Places that it passes, in order."""
    segments: Sequence[str]
    """Its segments' ids, in the place of its ends."""
    query: str
    """The query on a road network. By default "streets"."""


def parameters_of(origin: Place, destination: Place, trip: Trip) -> dict[str, Any]:
    def text(place: Place) -> str:
        return place if isinstance(place, str) else f"{place[0]},{place[1]}"

    if unknown := trip.keys() - Trip.__annotations__:
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")
    for name in ("via", "segments"):
        if isinstance(trip.get(name), str):
            raise TypeError(f"`{name}` is a list")
    ends = {"origin": text(origin), "destination": text(destination), "via": [text(place) for place in trip.get("via", ())]}
    return {**ends, "segments": ",".join(trip.get("segments", ()))}


def _table(rows: Iterable[Mapping[str, Any]], columns: Mapping[str, Any], tz: str = "UTC") -> pd.DataFrame:
    """A column has a default for the rows that lack it, which gives its type. Times become timestamps."""
    rows = list(rows)
    table = pd.DataFrame()
    for name, default in columns.items():
        column = pd.Series([row.get(name, default) for row in rows], dtype=type(default) if isinstance(default, int | float) else object)
        if name.endswith("_ms"):
            table[name.removesuffix("_ms")] = pd.to_datetime(column, unit="ms", utc=True).dt.tz_convert(tz)
        else:
            table[name] = column
    return table


def _numbers(names: str) -> dict[str, float]:
    return dict.fromkeys(names.split(), float("nan"))


def times_frame(times: Iterable[Mapping[str, Any]], tz: str) -> pd.DataFrame:
    figures = _numbers("estimate_s delay_s travel_time_index free_flow_s length_m length_with_readings")
    return _table(times, {"start_ms": 0, "end_ms": 0, **figures, "reason": "", "segment": "", "thin": False, "doubt": ()}, tz)


def reliability_frame(reply: Mapping[str, Any]) -> pd.DataFrame:
    figures = _numbers("mean_s delay_s p50_s p80_s p95_s travel_time_index planning_time_index lottr")
    table = _table([reply, *reply["periods"]], {"quarter_hours": 0, **figures, "mean_at_least": False, "without": {}})
    table.index = pd.Index(["all", *(f"{p['days']} {p['hours']}" for p in reply["periods"])], name="period")
    table.attrs.update(length_m=reply["length_m"], free_flow_s=reply["free_flow_s"])
    return table


def bottlenecks_frame(reply: Mapping[str, Any], unit: Unit, tz: str) -> pd.DataFrame:
    rows = [
        {**b, f"speed_{unit}": b["speed_mps"] * per_mps(unit), "geometry": {"type": "MultiLineString", "coordinates": b["lines"]}} for b in reply["bottlenecks"]
    ]
    figures = _numbers(f"length_m speed_{unit} delay_s delay lost_hours")
    times = {"start_ms": 0, "duration_s": 0, "at_least": False, "events": 1, "thin": False}
    table = _table(rows, {"name": "", "head": "", **figures, "blocked": False, **times, "doubt": (), "segments": (), "geometry": None}, tz)
    table.attrs.update(total=reply["total"], covered=reply["covered"], unjudged=reply.get("unjudged", 0))
    return table
