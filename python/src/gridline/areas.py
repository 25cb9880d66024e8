"""Turns shapely's and GeoPandas's geometries into the GeoJSON of the API. Neither library is needed unless it is used."""

from collections.abc import Mapping, Sequence
from numbers import Real
from os import PathLike
from typing import Any, Protocol

import pandas as pd


class Shape(Protocol):
    """A shapely geometry, a GeoSeries, a GeoDataFrame, or anything else that can describe itself as GeoJSON."""

    @property
    def __geo_interface__(self) -> Mapping[str, Any]: ...


Area = Shape | Mapping[str, Any] | Sequence[float]
"""A shape, a GeoJSON geometry or feature, or a box of west, south, east and north."""


def geometry_of(area: Area) -> dict[str, Any]:
    """The rows of a GeoDataFrame or GeoSeries make one area together."""
    shape: Any = area
    if hasattr(shape, "to_crs"):
        shapes = _in_degrees(shape).geometry.explode()
        if len(shapes) > 1 and (shapes.geom_type == "LineString").all():  # a union could reverse lines, and so their direction
            shape = {"type": "MultiLineString", "coordinates": [list(line.coords) for line in shapes]}
        else:
            shape = shapes.iloc[0] if len(shapes) == 1 else shapes.union_all()
    shape = getattr(shape, "__geo_interface__", shape)
    if not isinstance(shape, Mapping):
        if isinstance(shape, str) or not hasattr(shape, "__len__") or len(shape) != 4:
            raise TypeError(f"an area is a geometry, a GeoDataFrame, GeoJSON or (west, south, east, north), not {shape!r:.80}")
        west, south, east, north = shape
        shape = {"type": "Polygon", "coordinates": [[(west, south), (east, south), (east, north), (west, north), (west, south)]]}
    shape = shape.get("geometry", shape)
    if shape.get("type") == "GeometryCollection":
        return {"type": "GeometryCollection", "geometries": [geometry_of(member) for member in shape.get("geometries", [])]}
    return {"type": shape.get("type"), "coordinates": _without_heights(shape.get("coordinates", []))}


def features_of(areas: pd.DataFrame | str | PathLike[str], id_column: str | None, name_column: str | None) -> list[dict[str, Any]]:
    """Makes a feature of each row of a GeoDataFrame, or of a file that GeoPandas can read."""
    if not isinstance(areas, pd.DataFrame):
        import geopandas

        areas = geopandas.read_file(areas)
    table = _in_degrees(areas)
    ids = table.index if id_column is None else table[id_column]
    widths: Any = table["width_m"] if "width_m" in table else [None] * len(table)
    names = table[name_column].fillna("") if name_column else [""] * len(table)
    features = []
    for id, shape, width, name in zip(ids, table.geometry, widths, names):
        if shape is None:
            raise ValueError(f"the row {id!r} has no geometry")
        geometry = geometry_of(shape)
        properties = {"name": str(name)} | ({"width_m": float(width)} if pd.notna(width) and _has_lines(geometry) else {})
        features.append({"type": "Feature", "id": str(id), "geometry": geometry, "properties": properties})
    return features


def _has_lines(geometry: Mapping[str, Any]) -> bool:
    return any("Line" in member["type"] for member in geometry.get("geometries", [geometry]))


def _in_degrees(shapes: Any) -> Any:
    return shapes.to_crs("EPSG:4326") if shapes.crs else shapes


def _without_heights(coordinates: Any) -> list[Any]:
    if len(coordinates) and isinstance(coordinates[0], Real):
        return [float(value) for value in coordinates[:2]]
    return [_without_heights(part) for part in coordinates]
