"""Turns readings into JSON once, however often they are sent: a DataFrame by whole columns, and anything else row by row."""

import json
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, NotRequired, TypedDict

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from .headings import Filler
from .intervals import Meter

VehicleClass = Literal["other", "car", "truck", "bus", "tram", "motorcycle", "bicycle"]

Reading = TypedDict("Reading", {
    "vehicle": str | int, "time_ms": int, "lon": float, "lat": float, "speed_mps": float,
    "heading_deg": NotRequired[float | None], "class": NotRequired[VehicleClass | None], "tag": NotRequired[str | int | None],
})

_FIELDS = tuple(Reading.__annotations__)
_NUMBERS = ("time_ms", "lon", "lat", "speed_mps")
_NAMES = ("vehicle", "tag")
_NEEDED = {"vehicle", *_NUMBERS}
_PLAIN = {int, float, str, type(None)}
_FEW_ROWS = 20  # are quicker one by one
_to_json = json.JSONEncoder(separators=(",", ":"), allow_nan=False).encode


@dataclass
class Encoded:
    """Each reading's JSON, and the end of its second in Unix time. That is infinite without a proper time, so that a station soon says what is wrong."""

    texts: list[bytes] = field(default_factory=list)
    ends: list[float] = field(default_factory=list)


def encode_readings(readings: Iterable[Reading] | pd.DataFrame, filler: Filler | None = None, meter: Meter | None = None) -> Encoded:
    rows: Iterable[Mapping[Any, Any]]
    if not isinstance(readings, pd.DataFrame):
        rows = readings
    elif len(readings) > _FEW_ROWS and (by_columns := _encode_columns(readings, filler, meter)):
        return by_columns
    else:
        rows = readings.to_dict("records")
    encoded = Encoded([], [])
    known = [_encode_row(row, encoded, filler) for row in rows]
    if meter:
        meter.note((k["vehicle"], k["time_ms"]) for k in known if "vehicle" in k and "time_ms" in k)
    return encoded


def _encode_row(reading: Mapping[Any, Any], encoded: Encoded, filler: Filler | None) -> dict[str, Any]:
    """Keeps a reading's own fields, and returns them. What is missing or not a finite number is left out, and the station names it if it is needed."""
    members, end = [], math.inf
    known: dict[str, Any] = {}
    for name in _FIELDS:
        value = reading.get(name)
        if type(value) not in _PLAIN:
            value = None if value is pd.NA else value.item() if value is not None and hasattr(value, "item") else value
        if name in _NAMES:
            value = _name(value)
        if type(value) is int or type(value) is float and math.isfinite(value):
            members.append(f'"{name}":{value}')
            known[name] = value
            end = value // 1000 + 1 if name == "time_ms" else end
        elif value is not None and type(value) is not float:
            members.append(f'"{name}":{_to_json(value)}')
            known[name] = value if name == "vehicle" else math.nan
    if filler and known.keys() >= _NEEDED:
        heading, = filler.fill([(known["vehicle"], known["time_ms"], known["lon"], known["lat"], known["speed_mps"], known.get("heading_deg"))])
        if heading is not None and "heading_deg" not in known:
            members.append(f'"heading_deg":{heading}')
    encoded.texts.append(f"{{{','.join(members)}}}".encode())
    encoded.ends.append(end)
    return known


def _name(vehicle: object) -> str | None:
    if isinstance(vehicle, float) and (vehicle.is_integer() or not math.isfinite(vehicle)):
        # One missing id makes pandas hold all the others as floats. Beyond 2**53 they have lost digits, and would name other vehicles.
        vehicle = int(vehicle) if abs(vehicle) < 2**53 else None
    return None if vehicle is None else str(vehicle)


def _encode_columns(frame: pd.DataFrame, filler: Filler | None, meter: Meter | None) -> Encoded | None:
    """Returns None if there are no times, or a column has values of an unusual kind or of several."""
    try:
        columns = {name: _tidy(name, pa.array(frame[name], from_pandas=True)) for name in _FIELDS if name in frame}
        if filler and columns.keys() >= _NEEDED:
            columns["heading_deg"] = _fill_column(columns, filler)
        first, *rest = [piece for name, column in columns.items() for piece in _members(name, column)]
        seconds = pc.floor(pc.divide(columns["time_ms"], 1000.0))
    except (pa.ArrowException, OverflowError, TypeError, KeyError):
        return None
    if meter and "vehicle" in columns:
        meter.note(zip(_listed(columns["vehicle"]), _listed(columns["time_ms"].cast(pa.float64(), safe=False))))
    inside = [first[1:], *rest] if isinstance(first, str) else [pc.utf8_ltrim(_join(first, *rest), ",")]
    texts = _join("{", *inside, "}").cast(pa.binary())
    ends = pc.add(seconds, 1).fill_null(math.inf)
    return Encoded(texts.to_numpy(zero_copy_only=False).tolist(), ends.to_numpy(zero_copy_only=False).tolist())


def _fill_column(columns: Mapping[str, pa.Array], filler: Filler) -> pa.Array:
    vehicles = columns["vehicle"]
    stated = columns.get("heading_deg", pa.nulls(len(vehicles)))
    if pa.string() in [stated.type, *(columns[name].type for name in _NUMBERS)]:
        raise TypeError("text in place of numbers")
    # What is missing becomes NaN, which the filler passes over.
    numbers = [pc.if_else(vehicles.is_valid(), columns[name].cast(pa.float64()), None) for name in _NUMBERS]
    headings = [None] * len(stated) if stated.null_count == len(stated) else stated.to_pylist() if stated.null_count else _listed(stated)
    return pa.array(filler.fill(zip(_listed(vehicles), *map(_listed, numbers), headings, strict=True)), pa.float64())


def _listed(column: pa.Array) -> list[Any]:
    values: list[Any] = column.to_numpy(zero_copy_only=False).tolist()
    return values


def _tidy(name: str, column: pa.Array) -> pa.Array:
    """Does for a column what _encode_row does for a value."""
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if pa.types.is_floating(column.type):
        column = column.cast(pa.float64())
        return pa.array(map(_name, column.to_pylist()), pa.string()) if name in _NAMES else pc.if_else(pc.is_finite(column), column, None)
    if pa.types.is_integer(column.type) or pa.types.is_null(column.type):
        return column.cast(pa.string()) if name in _NAMES else column
    if column.type in (pa.string(), pa.large_string()):
        return column.cast(pa.string())
    raise TypeError(column.type)


def _members(name: str, column: pa.Array) -> list[str | pa.Array]:
    """Returns pieces that join to a comma, the name and the value for each row, or to null where there is no value."""
    if column.type != pa.string():
        pieces = [f',"{name}":', column.cast(pa.string())]
    elif pc.any(pc.match_substring_regex(column, r'["\\\x00-\x1f]')).as_py():
        pieces = [f',"{name}":', pa.array([None if text is None else _to_json(text) for text in column.to_pylist()], pa.string())]
    else:
        pieces = [f',"{name}":"', column, '"']
    return [pc.binary_join_element_wise(*pieces, "")] if column.null_count else pieces


def _join(*pieces: str | pa.Array) -> pa.Array:
    return pc.binary_join_element_wise(*pieces, "", null_handling="replace")
