"""Queries, answers and history."""

import itertools
import json
import os
import time
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import Any, Literal, Self, TypedDict, Unpack
from urllib.parse import quote, urlencode

import pandas as pd

from .answers import Answer, Unit, per_mps, to_frame
from .areas import Area, features_of, geometry_of
from .errors import Unavailable
from .frames import FrameSubscription
from .gateways import Gateways, needs_revision
from .readings import VehicleClass
from .sender import Sender
from .subscription import Subscription
from .times import Time, equal_steps, millis, millis_of_moment, millis_of_past, timestamp
from .travel import Place, Trip, bottlenecks_frame, parameters_of, reliability_frame, times_frame


class Measures(TypedDict, total=False):
    """What to measure in an area. These are the API's own fields."""

    quantiles: Sequence[float]
    """0.85 is the 85th percentile. By default 0.5 and 0.85."""
    epsilon: float
    """The rank error allowed, where 0 is exact. By default 0.01."""
    width_m: float
    """The whole width of the corridor along a line."""
    heading_deg: Sequence[int]
    """Only vehicles that head from the first bearing clockwise to the second: (315, 45) is northbound."""
    direction: Literal["along", "against"]
    """Only vehicles that go the way in which a line is drawn, or the other way."""
    classes: Sequence[VehicleClass]
    tags: Sequence[str]
    weight: Literal["time", "distance"]
    """By distance, the speeds estimate a roadside survey's, if all vehicles report equally often."""
    thresholds_mps: Sequence[float]
    """Answers give the share of the traffic above each."""
    min_speed_mps: float
    min_count: int
    patience_s: float


class Question(Measures, total=False):
    """What to measure in a window."""

    window_s: int
    """By default 60."""


class Settings(Question, total=False):
    """The settings of a standing query."""

    refresh_s: int
    """By default 1."""
    grace_ms: int
    """The city's `grace_ms`, which is the default, plus any whole seconds up to its `late_s`. Each window is answered so long after its end."""
    history: bool
    """Whether it keeps history, as it does by default."""
    name: str
    """What people call it."""
    limit_mps: float
    """The posted speed limit, for maps and charts."""
    mixed_with: str
    """A road that is too close to be kept out of the area. The page then gives the query no colour or verdict."""
    labels: Mapping[str, str]
    """What a `selector`, such as "road=~primary|trunk,district!=Mitte", chooses it by."""


class Changes(TypedDict, total=False):
    """The settings that can change without the loss of a query's history."""

    quantiles: Sequence[float]
    window_s: int
    refresh_s: int
    patience_s: float
    thresholds_mps: Sequence[float]
    name: str
    limit_mps: float
    mixed_with: str
    labels: Mapping[str, str]
    """These are set, and the others stay. An empty value removes a label."""


class Choice(TypedDict, total=False):
    """What narrows a stream. All but `selector` choose among the segments of queries on a network."""

    selector: str
    segments: Sequence[str]
    search: str
    """Words that a segment's name or id must contain."""
    bbox: Sequence[float]
    """West, south, east and north."""


_MAP_TIMEOUT_S = 600
_DEFAULTS = {"quantiles": [0.5, 0.85], "window_s": 60, "epsilon": 0.01}
_ANSWERS_AT_ONCE = 50_000


@dataclass(frozen=True)
class Query:
    """A standing query, or one segment of a query on a network. `shapely.geometry.shape(query)` gives its area."""

    id: str
    name: str
    """What people call it, or else its id."""
    first_end: pd.Timestamp
    """The end of its first window."""
    fields: Mapping[str, Any] = field(repr=False)
    """All that the API says of it."""

    @property
    def segment(self) -> str | None:
        return self.fields.get("segment")

    @property
    def labels(self) -> dict[str, str]:
        return dict(self.fields.get("labels", {}))

    @property
    def __geo_interface__(self) -> Mapping[str, Any]:
        return dict(self.fields["area"])

    @classmethod
    def from_json(cls, q: Mapping[str, Any]) -> Self:
        return cls(q["id"], q.get("name") or q["id"], timestamp(q["first_end_ms"]), q)


class Client:
    """Talks to a cluster's gateways, and moves on to the next when one fails. `connect` makes one. Threads can share it."""

    def __init__(self, api: Sequence[str], *, token: str | None = None, ca: str | None = None, timeout_s: float = 15) -> None:
        self._gateways = Gateways(api, token, ca, timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._gateways.close()

    def request(self, method: str, path: str, body: Any = None, *, timeout_s: float | None = None) -> Any:
        """Makes any call of the API, such as `request("GET", "/v1/status")`, and returns its JSON."""
        if needs_revision(method, path):
            response = self._gateways.change(method, path, body, timeout=timeout_s)
        else:
            _, response = self._gateways.open(method, path, body, timeout=timeout_s)
        return response.json() if response.content else None

    def time_zone(self) -> str | None:
        """Returns the IANA name of the city's time zone, if it has one. It is the default of every `tz`, which is otherwise UTC."""
        return self.request("GET", "/v1/city").get("time_zone") or None

    def _zone(self, tz: str | None) -> str:
        return tz or self.time_zone() or "UTC"

    def _moment(self, time: Time, name: str) -> int:
        return millis_of_moment(time, name, None if pd.Timestamp(time).tzinfo else self.time_zone())

    def _standing(self, backfill_from: Time | None, tz: str | None) -> dict[str, Any]:
        settings = {**_DEFAULTS, "refresh_s": 1}
        if backfill_from is None:
            return settings
        return {**settings, "backfill_from_ms": millis(backfill_from, "UTC" if pd.Timestamp(backfill_from).tzinfo else self._zone(tz))}

    def add_query(self, id: str, area: Area, *, backfill_from: Time | None = None, tz: str | None = None, **settings: Unpack[Settings]) -> Query:
        """Registers a standing query. The same again is harmless, and another under the same id raises `Conflict`.

        With `backfill_from`, its history is made from the cluster's archive, back to that time, which is in `tz` unless it has a zone.
        """
        return Query.from_json(self.request("PUT", _path(id), {**self._standing(backfill_from, tz), **settings, "area": geometry_of(area)}))

    def add_queries(
        self,
        areas: pd.DataFrame | str | os.PathLike[str],
        *,
        id_column: str | None = None,
        id_prefix: str = "",
        name_column: str | None = None,
        backfill_from: Time | None = None,
        tz: str | None = None,
        **settings: Unpack[Settings],
    ) -> list[Query]:
        """Registers a query for each row of a GeoDataFrame, or of a shapefile or any other file that GeoPandas reads, in any coordinate system.

        Each one's id is `id_prefix` and its `id_column`, by default the index. A column `width_m` gives lines their own widths.
        """
        collection = {"type": "FeatureCollection", "features": features_of(areas, id_column, name_column)}
        body = {**self._standing(backfill_from, tz), **settings, "areas": collection, "id_prefix": id_prefix, "name_property": "name" if name_column else ""}
        return [Query.from_json(q) for q in self.request("POST", "/v1/queries", body, timeout_s=60)["queries"]]

    def put_network(
        self, name: str, streets: Mapping[str, Any] | str | os.PathLike[str] | None = None, *, accuracy_m: float | None = None, left_hand: bool | None = None
    ) -> dict[str, Any]:
        """Makes a road network, or gives it a new map, and returns its `version` and its number of `segments`.

        `streets` is a GeoJSON FeatureCollection as `gridline init` writes it, or its file. `accuracy_m` is the standard deviation of the readings' positions.
        What is not given stays as the network has it. A new one gets the streets that the cluster was started with, 8 m, and the side of the city's time zone.
        If rules name segments that the map lacks, `lost` lists both.
        """
        if streets is None and any(network["name"] == name for network in self.networks()):
            streets = self.request("GET", _path(name, "networks") + "/map", timeout_s=_MAP_TIMEOUT_S)["streets"]
        elif streets is None:
            streets = self.request("GET", "/v1/streets", timeout_s=_MAP_TIMEOUT_S)
        elif not isinstance(streets, Mapping):
            streets = json.loads(Path(streets).read_bytes())
        body = _given({"streets": streets, "accuracy_m": accuracy_m, "left_hand": left_hand})
        return dict(self.request("PUT", _path(name, "networks"), body, timeout_s=_MAP_TIMEOUT_S))

    def networks(self) -> list[dict[str, Any]]:
        return list(self.request("GET", "/v1/networks")["networks"])

    def delete_network(self, name: str) -> None:
        self.request("DELETE", _path(name, "networks"))

    def add_network_query(self, id: str, network: str, *, backfill_from: Time | None = None, tz: str | None = None, **settings: Unpack[Settings]) -> Query:
        """Is `add_query` for a road network: each of its segments gets an answer for each window."""
        return Query.from_json(self.request("PUT", _path(id), {**self._standing(backfill_from, tz), **settings, "network": network}))

    def query(self, id: str) -> Query:
        return Query.from_json(self.request("GET", _path(id)))

    def queries(self, search: str = "", *, selector: str = "", segments: bool | None = None) -> list[Query]:
        """Lists the standing queries, or those whose id or name has all the words of `search` and whose labels match `selector`.

        With `segments`, a query on a network is listed as those of its segments that match. That is the default for a `search`,
        and for a `selector` that matches only segments.
        """
        by_segment = bool(search) if segments is None else segments
        reply = self.request("GET", _url("/v1/queries", search=search, selector=selector, segments="true" if by_segment else ""), timeout_s=60)
        if selector and not reply["queries"] and segments is None and not by_segment:
            return self.queries(selector=selector, segments=True)
        return [Query.from_json(q) for q in reply["queries"]]

    def change_query(self, id: str, **changes: Unpack[Changes]) -> Query:
        """Changes a query, and keeps its history."""
        return Query.from_json(self.request("PATCH", _path(id), changes))

    def delete_query(self, id: str) -> None:
        self.request("DELETE", _path(id))

    def latest(self, id: str | Query, segment: str = "") -> Answer:
        """Returns the newest answer of a query, or of one segment of a query on a network."""
        if isinstance(id, Query):
            return self.latest(id.id, id.segment or segment)
        if not isinstance(id, str):
            raise TypeError("latest takes one query or segment; for several, call watch_frames")
        reply = self.request("GET", _url(_path(id) + "/latest", segment=segment))
        if "answers" in reply:
            raise ValueError(f"query {id!r} is on a network: name a segment, or call watch_frames for all of them")
        return Answer.from_json(reply)

    def worst(
        self,
        count: int = 20,
        *,
        search: str = "",
        selector: str = "",
        order: Literal["delay", "share_of_limit"] = "delay",
        start: Time | None = None,
        end: Time | None = None,
        days: str | None = None,
        hours: str | None = None,
        partial: bool = False,
        unit: Unit = "kmh",
        tz: str | None = None,
    ) -> pd.DataFrame:
        """Ranks the worst jams now or, from `start`, in a period as `history` takes it.

        The columns are those of `to_frame`, after `name`, `delay`, `share_of_limit`, `jam`, `standstill`, and such as `limit_kmh` and
        `assumed_limit_kmh`. The table's `attrs` have `total`, how many places have a rank, and `left_out`, how many have none, by the reason.
        """
        tz = self._zone(tz)
        wanted: dict[str, Any] = {"order": order, "limit": count, "search": search, "selector": selector}
        if start is not None:
            period = _given({"days": days, "hours": hours, "tz": tz, "partial": "true" if partial else None})
            reply = self.request("GET", _url("/v1/history", **wanted, **self._spans(start, end, None, tz)[0], **period), timeout_s=120)
        elif end is not None or days or hours or partial:
            raise ValueError("end, days, hours and partial are of a period; give start too")
        else:
            reply = self.request("GET", _url("/v1/latest", **wanted))
        types = {"delay": float, "share_of_limit": float, "jam": bool, "standstill": bool, "limit_mps": float, "assumed_limit_mps": float}
        ranks = pd.DataFrame(reply["ranking"], columns=["name", *types]).astype(types)
        for name in ("limit", "assumed_limit"):
            ranks[f"{name}_{unit}"] = ranks.pop(f"{name}_mps") * per_mps(unit)
        table = ranks.join(to_frame(map(Answer.from_json, reply["answers"]), unit=unit, tz=tz))
        table.attrs.update(total=reply["total"], left_out=reply["left_out"])
        return table

    def _on_route(self, what: str, origin: Place, destination: Place, trip: Trip, **more: object) -> Any:
        path = f"{_path(trip.get('query', 'streets'))}/{what}"
        return self.request("GET", _url(path, **parameters_of(origin, destination, trip), **more), timeout_s=300 if more else None)

    def route(self, origin: Place = "", destination: Place = "", **trip: Unpack[Trip]) -> dict[str, Any]:
        """Returns the route that is quickest at the limits: its `segments`, `streets`, `line`, `length_m` and `free_flow_s`."""
        return dict(self._on_route("route", origin, destination, trip))

    def travel_time(self, origin: Place = "", destination: Place = "", **trip: Unpack[Trip]) -> pd.Series:
        """Estimates how long a route takes now, as a row of `travel_times`."""
        return times_frame([self._on_route("travel-time", origin, destination, trip)], self._zone(None)).iloc[0]

    def travel_times(
        self, origin: Place = "", destination: Place = "", *, start: Time, end: Time | None = None, step: timedelta | str = "15min",
        days: str = "", hours: str = "", tz: str | None = None, **trip: Unpack[Trip],
    ) -> pd.DataFrame:
        """Estimates a route's travel time in each chosen step of a period. Where there is no estimate, `estimate_s` is NaN and `reason` says why."""
        tz = self._zone(tz)
        parts = (self._on_route("travel-time", origin, destination, trip, **span, days=days, hours=hours, tz=tz) for span in self._spans(start, end, step, tz))
        return times_frame(itertools.chain.from_iterable(parts), tz)

    def reliability(
        self, origin: Place = "", destination: Place = "", *, start: Time, end: Time | None = None, days: str = "", hours: str = "", tz: str | None = None,
        **trip: Unpack[Trip],
    ) -> pd.DataFrame:
        """Estimates how a route's travel time has varied over the quarter hours of a period: in all, and in each of the four parts of the week of LOTTR."""
        return reliability_frame(self._on_route("reliability", origin, destination, trip, **self._period(start, end, days, hours, self._zone(tz))))

    def bottlenecks(
        self, count: int = 20, *, query: str = "streets", search: str = "", selector: str = "", bbox: Sequence[float] = (),
        start: Time | None = None, end: Time | None = None, days: str = "", hours: str = "", unit: Unit = "kmh", tz: str | None = None,
    ) -> pd.DataFrame:
        """Ranks the bottlenecks of a road network now or, from `start`, in a period.

        The table's `attrs` have `total`, how many there are, `covered`, the share of the data that is there,
        and `unjudged`, the quarter hours of queues with too few vehicles.
        """
        tz = self._zone(tz)
        if start is None and (end is not None or days or hours):
            raise ValueError("end, days and hours are of a period; give start too")
        period = {} if start is None else self._period(start, end, days, hours, tz)
        path = _url(f"{_path(query)}/bottlenecks", limit=count, search=search, selector=selector, bbox=",".join(map(str, bbox)), **period)
        return bottlenecks_frame(self.request("GET", path, timeout_s=300), unit, tz)

    def _period(self, start: Time, end: Time | None, days: str, hours: str, tz: str) -> dict[str, object]:
        return {"from_ms": millis(start, tz), "to_ms": int(time.time() * 1000) if end is None else millis(end, tz), "days": days, "hours": hours, "tz": tz}

    def audit(self, start: Time | None = None, *, by: str = "", action: str = "", subject: str = "") -> pd.DataFrame:
        """Lists who changed what, the oldest first. It needs the right to administer."""
        wanted = {"from_ms": 0 if start is None else self._moment(start, "start"), "by": by, "action": action, "subject": subject, "limit": 10_000}
        entries: list[dict[str, Any]] = []
        more = True
        while more:
            page = self.request("GET", _url("/v1/audit", **wanted, after=entries[-1]["number"] if entries else 0), timeout_s=60)
            entries += ({"subjects": [], "detail": "", **entry} for entry in page["entries"])
            more = page["more"]
            if page.get("incomplete"):
                warnings.warn("older entries may be left out, since the store of history could not give them", stacklevel=2)
        table = pd.DataFrame(entries, columns=["number", "time_ms", "by", "action", "subjects", "detail"])
        table.insert(1, "time", pd.to_datetime(table.pop("time_ms"), unit="ms", utc=True))
        return table

    def ask(self, area: Area, *, end: Time | None = None, **question: Unpack[Question]) -> Answer:
        """Asks once about a window that ends now, or at a whole second within the cluster's retention, by default an hour."""
        body = {**_DEFAULTS, **question, "area": geometry_of(area), "end_ms": 0 if end is None else self._moment(end, "end")}
        return Answer.from_json(self.request("POST", "/v1/ask", body, timeout_s=question.get("patience_s", 30) + self._gateways.timeout))

    def ask_period(
        self,
        area: Area | None,
        start: Time,
        end: Time | None = None,
        *,
        step: timedelta | str | None = None,
        days: str | None = None,
        hours: str | None = None,
        tz: str | None = None,
        unit: Unit = "kmh",
        partial: bool = False,
        progress: Callable[[float], object] | None = None,
        network: str | None = None,
        segments: Sequence[str] | None = None,
        search: str | None = None,
        **measures: Unpack[Measures],
    ) -> pd.DataFrame:
        """Is `history` for any area, from the cluster's archive. With None for the area, it is about some `segments` of a `network`, or those that a `search` finds.

        While it takes long, it calls `progress` about once a second with the share that is done. An interrupt cancels the work.
        """
        tz = self._zone(tz)
        body = _given({
            **_DEFAULTS, "window_s": None, **measures, "area": None if area is None else geometry_of(area),
            "network": network, "segments": segments, "search": search, "days": days, "hours": hours, "tz": tz, "partial": partial,
        })
        spans = self._spans(start, end, step, tz)
        answers: list[dict[str, Any]] = []
        for done, span in enumerate(spans):
            def report(share: float, done: int = done) -> None:
                if progress:
                    progress((done + share) / len(spans))

            answers += self._gateways.run_job("/v1/ask", {**body, **span}, report)["answers"]
        return to_frame(map(Answer.from_json, answers), unit=unit, tz=tz, quantiles=body["quantiles"]).drop(columns="query")

    def watch(
        self, *queries: str | Query, after: Time | None = None, count: int | None = None, silence_s: float = 2, **choice: Unpack[Choice]
    ) -> Subscription:
        """Follows the answers of some queries, of those that match `selector`, or of all, and stops after `count` of them if that is given.

        It starts with the next answers, or with the windows that end `after` a time within the last five minutes.
        A gateway that says nothing for `silence_s` is left for another, and no window is missed or repeated.
        """
        return Subscription(self._gateways, _ids(queries), None if after is None else self._moment(after, "after"), count, silence_s, **_choice(queries, choice))

    def watch_frames(
        self, *queries: str | Query, after: Time | None = None, unit: Unit = "kmh", tz: str | None = None, silence_s: float = 2, **choice: Unpack[Choice]
    ) -> FrameSubscription:
        """Is `watch` for thousands of queries or segments: it yields a table of the answers that came together.

        The columns are those of `to_frame`, and `generation`, `first_end`, and the area's digest and box.
        """
        tz = self._zone(tz)
        after_ms = None if after is None else millis_of_past(after, "after", tz)
        return FrameSubscription(self._gateways, _ids(queries), after_ms, silence_s, unit, tz, **_choice(queries, choice))

    def history(
        self,
        queries: str | Query | Sequence[str | Query],
        start: Time,
        end: Time | None = None,
        *,
        step: timedelta | str | None = None,
        days: str | None = None,
        hours: str | None = None,
        tz: str | None = None,
        unit: Unit = "kmh",
        quantiles: Sequence[float] | None = None,
        thresholds_mps: Sequence[float] | None = None,
        partial: bool = False,
        segments: Sequence[str] = (),
    ) -> pd.DataFrame:
        """Returns a row for each `step` (such as "15min") of each query, or without a step one for the whole span. `to_frame` lists the columns.

        The times and the step must be multiples of the city's bin, by default five minutes. `end` is by default that of the last whole step.
        `days` ("mon-fri") and `hours` ("7-10") select a part of each step. They, and times without a zone, are in the zone `tz`, by default the city's.
        Any `quantiles` may be asked, by default each query's own. A step that lacks a bin is `incomplete`, unless `partial` asks for what there is.
        A query on a network has rows for each of `segments`, by default all. `queries("high street")` gives single segments too.
        """
        places = [
            (q.id, [q.segment] if q.segment else segments) if isinstance(q, Query) else (q, segments)
            for q in ([queries] if isinstance(queries, str | Query) else queries)
        ]
        if not places:
            raise ValueError("no query was given")
        tz = self._zone(tz)
        body = _given({"days": days, "hours": hours, "tz": tz, "quantiles": quantiles, "thresholds_mps": thresholds_mps, "partial": partial})
        spans = self._spans(start, end, step, tz)
        steps = [(span["to_ms"] - span["from_ms"]) // (1000 * span["step_s"]) if span.get("step_s") else 1 for span in spans]
        at_once = max(1, _ANSWERS_AT_ONCE // max(1, sum(steps)))

        def answers() -> Iterator[Answer]:
            for some in _batches(places, at_once):
                replies = [self.request("POST", "/v1/history", {**body, **span, **some}, timeout_s=120)["answers"] for span in spans]
                for i in range(len(replies[0]) // steps[0]):
                    for reply, n in zip(replies, steps):
                        yield from map(Answer.from_json, reply[i * n:(i + 1) * n])

        return to_frame(answers(), unit=unit, tz=tz, quantiles=() if quantiles is None else quantiles)

    def _spans(self, start: Time, end: Time | None, step: timedelta | str | None, tz: str) -> list[dict[str, int]]:
        """Returns the times of the requests that together have a period's steps. One that has no whole steps is left for the gateway to refuse."""
        step_s = 0 if step is None else int(pd.Timedelta(step).total_seconds())
        from_ms, to_ms = millis(start, tz), int(time.time() * 1000) if end is None else millis(end, tz)
        if step_s > 0 and (runs := equal_steps(from_ms, to_ms, step_s, tz)) and (end is None or runs[-1]["to_ms"] == to_ms):
            return runs
        if end is None:
            to_ms -= (to_ms - from_ms) % (1000 * (step_s or self.request("GET", "/v1/city")["history_bin_s"]))
        return [_given({"from_ms": from_ms, "to_ms": to_ms, "step_s": step_s or None})]

    def sender(self, near: tuple[float, float] | None = None, *, fill_headings: bool = True) -> Sender:
        """Returns a sender of readings. It prefers the stations that are `near` a longitude and latitude."""
        api, token, ca, timeout = self._gateways.urls, self._gateways.token, self._gateways.ca, self._gateways.timeout

        def urls_in(city: dict[str, Any]) -> list[str]:
            stations = [s for s in city["stations"] if s.get("url")]
            if near:
                stations.sort(key=lambda s: (s["lon"] - near[0]) ** 2 + (s["lat"] - near[1]) ** 2)
            return [s["url"] for s in stations]

        def find_stations() -> list[str]:
            gateways = Gateways(api, token, ca, timeout)  # The sender may outlive this client.
            with gateways.http:
                return urls_in(gateways.open("GET", "/v1/city")[1].json())

        city = self.request("GET", "/v1/city")
        return Sender(
            urls_in(city), token=token, ca=ca, find_stations=find_stations, fill_headings=fill_headings,
            grace_s=city["grace_ms"] / 1000, late_s=city["late_s"],
            silence_s=city["commit_ms"] / 1000 + 0.15, horizon_s=city["resend_horizon_s"],
        )


def connect(
    api: str | Sequence[str] | None = None, *, token: str | None = None, ca: str | None = None, dir: str | os.PathLike[str] | None = None
) -> Client:
    """Finds a cluster as the `gridline` program does.

    `api` is the gateways' URLs, and `ca` the file of the cluster's certificate authority. Without `api`, all three come from the
    `cluster.json` in `dir`, by default `gridline-data`. GRIDLINE_API, GRIDLINE_TOKEN (or GRIDLINE_TOKEN_FILE), GRIDLINE_CA and GRIDLINE_DIR
    stand in for arguments that are not given.
    """
    env = os.environ.get
    api = api or (None if dir else env("GRIDLINE_API"))
    found: dict[str, Any] = {"api": api.split(",") if isinstance(api, str) else api}
    if not api:
        folder = Path(dir or env("GRIDLINE_DIR") or "gridline-data").absolute()
        try:
            found = json.loads((folder / "cluster.json").read_text())
        except FileNotFoundError:
            raise Unavailable(f'no cluster runs in {folder}: start one with "gridline demo" or "gridline up", or give api= or dir=') from None
    token = token or env("GRIDLINE_TOKEN")
    if not token and (file := env("GRIDLINE_TOKEN_FILE")):
        token = Path(file).read_text().strip()
    return Client(found["api"], token=token or found.get("token"), ca=ca or env("GRIDLINE_CA") or found.get("ca"))


def _given(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def _url(path: str, **parameters: object) -> str:
    """Leaves out the parameters that are empty, since the API refuses those."""
    return path + "?" + urlencode({name: value for name, value in parameters.items() if value != ""}, doseq=True)


def _path(id: str, kind: str = "queries") -> str:
    return f"/v1/{kind}/" + quote(id, safe="").replace(".", "%2E")  # an id may be ".."


def _ids(queries: Sequence[str | Query]) -> list[str]:
    return list(dict.fromkeys(q.id if isinstance(q, Query) else q for q in queries))


def _choice(queries: Sequence[str | Query], choice: Choice) -> dict[str, Any]:
    """Adds the segments that are among some queries."""
    if unknown := choice.keys() - Choice.__annotations__:
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")
    named = [q.segment for q in queries if isinstance(q, Query) and q.segment]
    return {**choice, "segments": [*choice.get("segments", ()), *named], "bbox": list(choice.get("bbox", ()))}


def _batches(places: Sequence[tuple[str, Sequence[str]]], at_once: int) -> Iterator[dict[str, list[str]]]:
    """Divides queries, each with its segments or none, among requests that keep their order."""
    for network_query, group in itertools.groupby(places, lambda place: place[0] if len(place[1]) else ""):
        names = [name for id, segments in group for name in (segments if network_query else [id])]
        for first in range(0, len(names), at_once):
            some = names[first:first + at_once]
            yield {"queries": [network_query], "segments": some} if network_query else {"queries": some}
