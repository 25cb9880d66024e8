"""Live answers as tables, from the stream of columns."""

import io
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import httpx
import numpy as np
import pandas as pd
import pyarrow as pa
from numpy.typing import NDArray

from .answers import SEGMENT_COLUMNS, Unit, per_mps, percentile_columns, sampling_columns, share_columns
from .gateways import Gateways
from .subscription import MAX_POSITIONS, Position, Stream

_NEVER = np.iinfo(np.int64).max
_EDGES = "area_west", "area_south", "area_east", "area_north"


class _Positions:
    """How far each query has been read. Nearly all have had one generation, and are followed in arrays. The others get a Position."""

    def __init__(self) -> None:
        self._places: dict[str, int] = defaultdict(itertools.count().__next__)
        self._generation, self._first_ms, self._last_ms = np.zeros((3, 0), np.int64)
        self._changed: dict[int, Position] = {}  # by place; their generation in the array is -1
        self._caught_up = np.zeros(0, np.bool_)  # by place: this stream has had a new answer, so its gateway knows the position

    def begin_stream(self) -> None:
        self._caught_up[:] = False

    def last_windows(self) -> dict[str, tuple[int, int]] | None:
        if len(self._places) > MAX_POSITIONS:
            return None
        return {id: self._changed[i].last if i in self._changed else (int(self._generation[i]), int(self._last_ms[i])) for id, i in self._places.items()}

    def advance(self, batch: pa.RecordBatch, stated: bool) -> pa.RecordBatch:
        """Does for each row what Position.is_new does, and returns those that are new."""
        if batch["segment"].null_count == batch.num_rows:
            return self._advance_queries(batch, stated)
        runs = [
            self._advance_segments(run, stated) if run["segment"][0].is_valid else self._advance_queries(run, stated)
            for run in _runs(batch)
        ]
        return runs[0] if len(runs) == 1 else pa.concat_batches(runs)

    def _advance_segments(self, run: pa.RecordBatch, stated: bool) -> pa.RecordBatch:
        """Takes some segments' answers to one window, or their gaps."""
        last = run.select(["query", "generation", "status", "end_ms", "first_end_ms", "network_version", "rows_left"])[-1:].to_pylist()[0]
        place = int(self._find([last["query"]], np.array([last["generation"]]))[0])
        position = self._position(place)
        if not position.advance(last, stated or bool(self._caught_up[place])):
            return run[:0]
        read_ms = position.advance_rows(run["rows_left"].to_numpy().astype(np.int64), last["end_ms"])
        if run["first_end_ms"].null_count < run.num_rows:
            run = _with_first_ends(run, np.maximum(last["first_end_ms"] or last["end_ms"], read_ms + 1000))
        new = read_ms < last["end_ms"]
        self._caught_up[place] |= new.any()
        return run if new.all() else run.filter(new)

    def _advance_queries(self, batch: pa.RecordBatch, stated: bool) -> pa.RecordBatch:
        generation, end_ms = batch["generation"].to_numpy().astype(np.int64), batch["end_ms"].to_numpy()
        places = self._find(batch["query"].to_numpy(zero_copy_only=False), generation)
        same = generation == self._generation[places]
        new = end_ms > self._last_ms[places]
        given_ms = batch["first_end_ms"].fill_null(0).to_numpy()
        first_end_ms = np.maximum(given_ms, self._last_ms[places] + 1000)
        changed = np.isin(places, places[~same])
        for row in np.flatnonzero(changed):
            answer = {"generation": int(generation[row]), "end_ms": int(end_ms[row]), "status": "gap", "first_end_ms": given_ms[row]}
            place = int(places[row])
            new[row] = self._position(place).advance(answer, stated or bool(self._caught_up[place]))
            self._caught_up[place] |= new[row]
            first_end_ms[row] = answer["first_end_ms"]
        plain = new & ~changed
        self._caught_up[places[plain]] = True
        np.minimum.at(self._first_ms, places[plain], end_ms[plain])
        np.maximum.at(self._last_ms, places[plain], end_ms[plain])
        batch = _with_first_ends(batch, first_end_ms)
        return batch if new.all() else batch.filter(new)

    def _find(self, ids: Sequence[str], generation: NDArray[np.int64]) -> NDArray[np.int64]:
        """Returns the places of some ids. One that is new begins in the generation of its first row."""
        known = len(self._places)
        places = np.fromiter(map(self._places.__getitem__, ids), np.int64, len(ids))
        if (room := len(self._places)) > len(self._generation):
            self._generation, self._last_ms = np.pad(self._generation, (0, room)), np.pad(self._last_ms, (0, room))
            self._first_ms = np.pad(self._first_ms, (0, room), constant_values=_NEVER)
            self._caught_up = np.pad(self._caught_up, (0, room))
        added, rows = np.unique(places[places >= known], return_index=True)
        self._generation[added] = generation[places >= known][rows]
        return places

    def _position(self, place: int) -> Position:
        if place not in self._changed:
            position = self._changed[place] = Position()
            for end_ms in (self._first_ms[place], self._last_ms[place]) if self._last_ms[place] else ():
                position.advance({"generation": int(self._generation[place]), "end_ms": int(end_ms), "status": "ok"}, True)
            self._generation[place] = -1
        return self._changed[place]


def _runs(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    """Cuts a batch wherever a network's table begins or ends. Within one, rows_left falls by one from row to row."""
    left, generation = batch["rows_left"].fill_null(-1).to_numpy(), batch["generation"].to_numpy()
    same_table = (left[1:] >= 0) & (left[1:] == left[:-1] - 1) & (generation[1:] == generation[:-1])
    starts = [0, *(1 + np.flatnonzero(~same_table & ((left[1:] >= 0) | (left[:-1] >= 0)))), batch.num_rows]
    for start, end in itertools.pairwise(starts):
        yield batch[start:end]


def _with_first_ends(batch: pa.RecordBatch, first_end_ms: NDArray[np.int64]) -> pa.RecordBatch:
    no_gap = batch["first_end_ms"].is_null().to_numpy(zero_copy_only=False)
    return batch.set_column(batch.schema.get_field_index("first_end_ms"), "first_end_ms", pa.array(first_end_ms, mask=no_gap))


class _Body(io.RawIOBase):
    """A response's bytes as a file. A read returns what has arrived, so that a batch never waits for the next."""

    def __init__(self, response: httpx.Response) -> None:
        self._chunks, self._rest = response.iter_raw(), memoryview(b"")
        self.ended = False

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        rest = self._rest or memoryview(next(self._chunks, b""))
        size = min(len(buffer), len(rest))
        buffer[:size], self._rest, self.ended = rest[:size], rest[size:], not rest
        return size


class FrameSubscription(Stream[pd.DataFrame]):
    """An iterator over tables, whose rows are every window of some queries, once and in order. `Client.watch_frames` makes one."""

    _HEADERS = {"Accept-Encoding": "zstd"}

    def __init__(self, gateways: Gateways, queries: Sequence[str], after_ms: int | None, silence_s: float, unit: Unit, tz: str, **choice: Any) -> None:
        self._positions = _Positions()
        self._unit, self._scale, self._time = unit, per_mps(unit), pd.DatetimeTZDtype("ms", tz)
        super().__init__(gateways, queries, after_ms, silence_s, format="arrow", **choice)

    def _last_windows(self) -> dict[str, tuple[int, int]] | None:
        return self._positions.last_windows()

    def _decode(self, response: httpx.Response) -> Iterator[pd.DataFrame | None]:
        body, encoding = _Body(response), response.headers.get("Content-Encoding")
        self._positions.begin_stream()
        try:
            reader = pa.ipc.open_stream(pa.CompressedInputStream(body, encoding) if encoding else io.BufferedReader(body))
            for batch, mark in reader.iter_batches_with_custom_metadata():
                if mark[b"isolated"] == b"true":
                    yield None
                self._request["last_event_id"] = mark[b"id"].decode()
                if batch.num_rows and (batch := self._positions.advance(batch, self._positioned)).num_rows:
                    yield self._frame(batch)
        except (OSError, pa.ArrowInvalid):
            if not body.ended:  # One that ends in the middle of a batch is resumed like any other.
                raise

    def _frame(self, batch: pa.RecordBatch) -> pd.DataFrame:
        def floats(name: str) -> Any:
            return batch[name].to_numpy(zero_copy_only=False).astype(float)

        def typed(name: str, dtype: str) -> Any:
            return batch[name].to_pandas(types_mapper=lambda _: pd.api.types.pandas_dtype(dtype))

        def times(name: str) -> Any:
            return batch[name].cast(pa.timestamp("ms", "UTC")).to_pandas().astype(self._time)

        return pd.DataFrame({
            "query": batch["query"].to_pandas(), "status": batch["status"].to_pandas(), "start": times("start_ms"), "end": times("end_ms"),
            "count": typed("count", "Int64"), **self._percentiles(batch), f"mean_{self._unit}": floats("mean_mmps") / 1000 * self._scale,
            **self._shares(batch), "error": floats("error"), "observed": floats("observed"), "covered": floats("covered"), "imported": np.nan,
            "reason": typed("reason", "string"), "standing": floats("standing_count") / np.maximum(floats("count"), 1),
            "refused": typed("refused", "Int64"), "silent_stations": typed("silent_stations", "Int64"),
            "cutoff": times("cutoff_ms"), "final": typed("final", "boolean"),
            "refused_share": floats("refused_share"), "silent_share": 0 * floats("observed"),
            "without_heading": typed("without_heading", "Int64"), "without_class": typed("without_class", "Int64"),
            "without_tag": typed("without_tag", "Int64"), "doubt": typed("doubt", "string"),
            "thin": typed("thin", "boolean"), "vehicles": typed("vehicles", "Int64"), **self._sampling(batch),
            "generation": batch["generation"].to_numpy(), "first_end": times("first_end_ms"),
            "area_digest": batch["area_digest"].to_pandas(), **dict(zip(_EDGES, batch["area_bbox"].flatten().to_numpy().reshape(-1, len(_EDGES)).T)),
            **{name: typed(name, dtype) for name, dtype in SEGMENT_COLUMNS.items() if batch["segment"].null_count < batch.num_rows},
        })

    def _percentiles(self, batch: pa.RecordBatch) -> dict[str, NDArray[np.float64]]:
        columns = _blank_columns(batch)
        for quantile, rows, values in _grouped(batch["values"], "quantile"):
            for name, field in zip(percentile_columns(quantile, self._unit), ("speed_cmps", "low_cmps", "high_cmps")):
                columns[name][rows] = values.field(field).to_numpy() / 100 * self._scale
        return columns

    def _shares(self, batch: pa.RecordBatch) -> dict[str, NDArray[np.float64]]:
        columns = _blank_columns(batch)
        for threshold, rows, above in _grouped(batch["above"], "speed_cmps"):
            share = above.field("share").to_numpy()
            error = np.where((share == 0) | (share == 1), 0, batch["error"].take(rows).to_numpy())
            for name, figures in zip(share_columns(threshold / 100, self._unit), (share, share - error, share + error)):
                columns[name][rows] = figures.clip(0, 1)
        return columns

    def _sampling(self, batch: pa.RecordBatch) -> dict[str, NDArray[np.float64]]:
        columns = _blank_columns(batch)

        def fill(figure: str, lists: pa.ListArray, rows: NDArray[np.int64], places: NDArray[np.int64], per: float = 100, scale: float = self._scale) -> None:
            """Gives some rows the interval that is at a place in each one's list, if that has any."""
            starts, ends = lists.offsets.to_numpy(), lists.values.to_numpy()
            known = starts[rows + 1] > starts[rows]
            for side, name in enumerate(sampling_columns(figure) if known.any() else ()):
                columns[name][rows[known]] = ends[starts[rows[known]] + 2 * places[known] + side] / per * scale

        speeds, every_row = batch["sampling_cmps"], np.arange(batch.num_rows)
        fill(f"mean_{self._unit}", speeds, every_row, 0 * every_row)
        for quantile, rows, places in _placed(batch["values"], "quantile"):
            fill(percentile_columns(quantile, self._unit)[0], speeds, rows, 1 + places)
        for threshold, rows, places in _placed(batch["above"], "speed_cmps"):
            fill(share_columns(threshold / 100, self._unit)[0], batch["sampling_above"], rows, places, per=1, scale=1)
        return columns


def _placed(lists: pa.ListArray, field: str) -> Iterator[tuple[float, NDArray[np.int64], NDArray[np.int64]]]:
    """Is like _grouped, but yields the items' places in their lists."""
    keys, rows, starts = lists.flatten().field(field).to_numpy(), lists.value_parent_indices().to_numpy(), lists.offsets.to_numpy()
    places = starts[0] + np.arange(len(rows)) - starts[rows]
    for key in pd.unique(keys):
        yield float(key), rows[keys == key], places[keys == key]


def _blank_columns(batch: pa.RecordBatch) -> dict[str, NDArray[np.float64]]:
    return defaultdict(lambda: np.full(batch.num_rows, np.nan))


def _grouped(lists: pa.ListArray, field: str) -> Iterator[tuple[float, NDArray[np.int64], pa.StructArray]]:
    """Yields each value that a field has in a column of lists, with the rows and the items that have it."""
    items, rows = lists.flatten(), lists.value_parent_indices().to_numpy()
    keys = items.field(field).to_numpy()
    for key in pd.unique(keys):
        yield float(key), rows[keys == key], items.filter(keys == key)
