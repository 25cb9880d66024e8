"""Answers, and tables of them."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, Self

import pandas as pd

from .times import timestamp

Unit = Literal["kmh", "mph", "mps"]

STANDSTILL_SHARE = 0.9

SEGMENT_COLUMNS = {"segment": "string", "network_version": "string", "rows_left": "Int64", "unmatched": "Int64", "close_calls": "Int64"}

_PER_MPS = {"kmh": 3.6, "mph": 3600 / 1609.344, "mps": 1.0}
_BAND = "", "_low", "_high"


@dataclass(frozen=True, slots=True)
class Value:
    """One percentile. The exact one always lies from `low_mps` to `high_mps`."""

    quantile: float
    speed_mps: float
    low_mps: float
    high_mps: float
    sampling_mps: tuple[float, float] | None = None
    """An estimate: that of all traffic, with the vehicles that do not report, lies in this interval about nine times in ten."""


@dataclass(frozen=True, slots=True)
class Share:
    """The share of the traffic, from 0 to 1, that is faster than `speed_mps`. The exact one always lies from `low` to `high`."""

    speed_mps: float
    share: float
    low: float
    high: float
    sampling: tuple[float, float] | None = None
    """As `Value.sampling_mps`."""


@dataclass(frozen=True, slots=True)
class Answer:
    """One window of one query, from `start` up to `end`. Only an answer that is `ok` has speeds, and what an answer lacks is None or empty."""

    query: str
    status: Literal["ok", "empty", "withheld", "incomplete", "gap"]
    start: pd.Timestamp
    end: pd.Timestamp
    bbox: tuple[float, ...]
    generation: int
    epsilon: float
    error: float | None
    """The rank error that is proved for this answer, at most `epsilon`."""
    count: int | None
    observed: float | None
    """The share of the window in which readings could be saved. It is 1 in normal running."""
    values: Mapping[float, Value]
    """By quantile, as in `answer.values[0.85].speed_mps`."""
    mean_mps: float | None
    above: tuple[Share, ...]
    covered: float | None
    """When incomplete: the share of the data that is within reach."""
    missing: tuple[int, ...]
    """When incomplete: the stations whose data is not."""
    first_end: pd.Timestamp | None
    """When a gap: the end of the first window that has no answer. `end` is that of the last."""
    reason: str | None
    imported: float | None
    """In history: the share of the bins that were imported from a file."""
    standing: float | None = None
    """The exact share of the readings whose speed is 0, whatever the query's weight. A query with `min_speed_mps` has none."""
    refused: int | None = None
    """How many readings of the query's cells and classes were turned away during the window, as late, early or expired."""
    silent_stations: int | None = None
    """How many of the area's stations and sources were out of touch during the window."""
    cutoff: pd.Timestamp | None = None
    """It counts each saved reading of its area and window that had arrived by this time, and no other."""
    final: bool | None = None
    """Whether no late reading can add to it. That is always so in a city without `late_s`."""
    refused_share: float | None = None
    """At most this share of the area's readings was refused."""
    silent_share: float | None = None
    """In history: the share of the bins in which a station or source was out of touch."""
    without_heading: int | None = None
    """How many readings a query with a direction left out because they state no heading. It is -1 if that is not known."""
    without_class: int | None = None
    """How many readings a query with classes left out because they state no class. It is -1 if that is not known."""
    doubt: tuple[str, ...] = ()
    """Why these readings may not be those of the road: `unobserved`, `refused`, `silent`, `without_heading`, `without_class`, `without_tag`, `mixed`
    or `limit_changed`."""
    thin: bool | None = None
    """Whether one vehicle can account for nearly all of the readings. The figures are then true of them, but say little of the road."""
    segment: str | None = None
    """For a query on a network: the id of the segment that this is about. A gap without one is of all segments."""
    network_version: str | None = None
    rows_left: int | None = None
    """In a stream: how many more segments' answers to this window follow."""
    unmatched: int | None = None
    """How many of the window's readings, in the whole city, fit no segment."""
    close_calls: int | None = None
    """How many of the segment's readings fit another nearly as well."""
    vehicles: int | None = None
    """An estimate of how many sent the readings. An answer with over 512 readings a second has none."""
    mean_sampling_mps: tuple[float, float] | None = None
    """As `Value.sampling_mps`."""
    without_tag: int | None = None
    """In place of `without_class`, for a query with tags: how many readings it left out because they state no tag, or no class that it needs."""

    @property
    def standstill(self) -> bool:
        """Whether all or nearly all of the readings stand still, whatever the speeds of the others, are more than one vehicle's stop, and of one road."""
        readings_stand = self.status == "empty" and bool(self.count) or (self.standing or 0) >= STANDSTILL_SHARE
        return readings_stand and not self.thin and "mixed" not in self.doubt

    @classmethod
    def from_json(cls, a: Mapping[str, Any]) -> Self:
        if_absent = 0 if "observed" in a else None
        sampling = a.get("sampling", {})
        of_values, of_shares = (map(tuple, sampling.get(name, ())) for name in ("values_mps", "above"))
        return cls(
            vehicles=a.get("vehicles"), mean_sampling_mps=tuple(sampling["mean_mps"]) if sampling else None,
            query=a["query"], status=a["status"], start=timestamp(a["start_ms"]), end=timestamp(a["end_ms"]), bbox=tuple(a["area"]["bbox"]),
            generation=a["generation"], epsilon=a["epsilon"], error=a.get("error"), count=a.get("count"), observed=a.get("observed"),
            values={v["quantile"]: Value(v["quantile"], v["speed_mps"], v["low_mps"], v["high_mps"], next(of_values, None)) for v in a.get("values", ())},
            mean_mps=a.get("mean_mps"), above=tuple(Share(s["speed_mps"], s["share"], s["low"], s["high"], next(of_shares, None)) for s in a.get("above", ())),
            covered=a.get("covered"), missing=tuple(a.get("missing", ())), reason=a.get("reason"), imported=a.get("imported"),
            first_end=timestamp(a["first_end_ms"]) if "first_end_ms" in a else None,
            standing=a.get("standing"), refused=a.get("refused", if_absent), silent_stations=a.get("silent_stations", if_absent),
            cutoff=timestamp(a["cutoff_ms"]) if "cutoff_ms" in a else None, final=a.get("final"),
            refused_share=a.get("refused_share", 0 if "count" in a else None), silent_share=a.get("silent_share", if_absent),
            without_heading=a.get("without_heading", if_absent), without_class=a.get("without_class", if_absent),
            without_tag=a.get("without_tag", if_absent), doubt=tuple(a.get("doubt", ())),
            thin=a.get("thin", False if "final" in a else None),
            segment=a.get("segment"), network_version=a.get("network_version"), rows_left=a.get("rows_left"), unmatched=a.get("unmatched"),
            close_calls=a.get("close_calls", 0 if ("unmatched" in a or "rows_left" in a) and "count" in a else None),
        )


def per_mps(unit: Unit) -> float:
    """Returns one metre a second in a unit."""
    if unit not in _PER_MPS:
        raise ValueError(f"unit must be kmh, mph or mps, not {unit!r}")
    return _PER_MPS[unit]


def percentile_columns(quantile: float, unit: Unit) -> list[str]:
    return [f"p{100 * quantile:.10g}{end}_{unit}" for end in _BAND]


def share_columns(threshold_mps: float, unit: Unit) -> list[str]:
    speed = round(threshold_mps * per_mps(unit), 2 if unit == "mps" else 1)  # thresholds are rounded to 0.01 m/s, which would turn 50 km/h into 50.004
    return [f"above_{speed:g}_{unit}{end}" for end in _BAND]


def sampling_columns(figure: str) -> list[str]:
    """Returns the columns of a figure's sampling interval, given its own."""
    return [f"{figure}_sampling_low", f"{figure}_sampling_high"]


def to_frame(answers: Iterable[Answer], *, unit: Unit = "kmh", tz: str = "UTC", quantiles: Iterable[float] = ()) -> pd.DataFrame:
    """Makes a table with a row for each answer. What an answer lacks is missing there, never zero.

    The columns are `query`, `status`, `start`, `end` and `count`; for each percentile such as `p85_kmh`, `p85_low_kmh` and `p85_high_kmh`;
    `mean_kmh`; for each threshold such as `above_50_kmh`, `above_50_kmh_low` and `above_50_kmh_high`; and `error`, `observed`, `covered`,
    `imported`, `reason`, `standing`, `refused`, `silent_stations`, `cutoff`, `final`, `refused_share`, `silent_share`, `without_heading`,
    `without_class`, `without_tag`, `doubt`, whose reasons are separated by spaces, `thin` and `vehicles`.
    If any answer has sampling intervals, each figure such as `p85_kmh` also has `p85_kmh_sampling_low` and `p85_kmh_sampling_high`.
    If any answer is of a segment, there are also `segment`, `network_version`, `rows_left`, `unmatched` and `close_calls`.
    Any `quantiles` get their columns even if no answer has a speed.
    """
    scale = per_mps(unit)
    rows = list(answers)

    def numbers(a: Answer) -> dict[str, float]:
        found: dict[str, float] = {}
        for v in a.values.values():
            found.update(zip(percentile_columns(v.quantile, unit), (v.speed_mps * scale, v.low_mps * scale, v.high_mps * scale)))
        if a.mean_mps is not None:
            found[f"mean_{unit}"] = a.mean_mps * scale
        for s in a.above:
            found.update(zip(share_columns(s.speed_mps, unit), (s.share, s.low, s.high)))
        return found

    def intervals(a: Answer) -> dict[str, float]:
        figures = [
            (f"mean_{unit}", a.mean_sampling_mps, scale), *((percentile_columns(v.quantile, unit)[0], v.sampling_mps, scale) for v in a.values.values()),
            *((share_columns(s.speed_mps, unit)[0], s.sampling, 1.0) for s in a.above),
        ]
        return {name: end * by for figure, ends, by in figures for name, end in zip(sampling_columns(figure), ends or ())}

    def column(name: str, dtype: str) -> "pd.Series[Any]":
        return pd.Series([getattr(a, name) for a in rows], dtype=dtype, name=name)

    speeds = pd.DataFrame([numbers(a) for a in rows], index=range(len(rows)), dtype=float)
    wanted = [name for q in quantiles for name in percentile_columns(q, unit)]
    times = [column(name, "datetime64[ms, UTC]").dt.tz_convert(tz) for name in ("start", "end")]
    return pd.concat([
        column("query", "str"), column("status", "str"), *times, column("count", "Int64"),
        speeds.reindex(columns=list(dict.fromkeys([*wanted, *speeds.columns, f"mean_{unit}"]))),
        *(column(name, "float") for name in ("error", "observed", "covered", "imported")), column("reason", "string"),
        column("standing", "float"), column("refused", "Int64"), column("silent_stations", "Int64"),
        column("cutoff", "datetime64[ms, UTC]").dt.tz_convert(tz), column("final", "boolean"),
        column("refused_share", "float"), column("silent_share", "float"), column("without_heading", "Int64"), column("without_class", "Int64"),
        column("without_tag", "Int64"),
        pd.Series([" ".join(a.doubt) or None for a in rows], dtype="string", name="doubt"), column("thin", "boolean"),
        column("vehicles", "Int64"), pd.DataFrame([intervals(a) for a in rows], index=range(len(rows)), dtype=float),
        *(column(name, dtype) for name, dtype in (SEGMENT_COLUMNS.items() if any(a.segment for a in rows) else ())),
    ], axis="columns")
