"""Sends readings until it knows what became of each, without adding to an overload. The rules are those of the Go client, in docs/ingest.md."""

import asyncio
import concurrent.futures
import heapq
import itertools
import logging
import math
import random
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NotRequired, Self, TypedDict

import httpx
import pandas as pd

from .errors import refusal_in
from .gateways import connection_settings, encode

log = logging.getLogger("gridline")

Status = Literal["saved", "late", "early", "invalid", "unknown", "expired", "shed"]
VehicleClass = Literal["other", "car", "truck", "bus", "tram", "motorcycle", "bicycle"]

Reading = TypedDict("Reading", {
    "vehicle": str | int, "time_ms": int, "lon": float, "lat": float, "speed_mps": float,
    "heading_deg": NotRequired[float | None], "class": NotRequired[VehicleClass | None],
})

_BATCH = 4096
_ACK_TIMEOUT_S = 10
_AVOID_S = 10  # how long a station that failed is passed over
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.25, 8
_LONGEST_LIVE_PAUSE_S = 1  # a longer one could outlast the grace
_HASTY_TRIES = 3  # live readings get so many without a pause
_MOST_REFUSALS = 5  # so many stations that refuse a token speak for all
_OLD_BATCHES = 4  # requests with readings that are not live, under way at once

# "shed" and "early" speak only of one request, so they do not undo an "unknown" from another. Every other status is final.
_CERTAINTY = {"shed": 0, "early": 1, "unknown": 2}
_FINAL = 3


@dataclass
class Outcome:
    """What became of some readings, in their order. Only "saved" ones surely count. `details` explains some of the others, by index.

    `delayed` has the `grace_ms` of each that was saved in a later grace, by index.
    """

    statuses: list[Status]
    details: dict[int, str] = field(default_factory=dict)
    delayed: dict[int, int] = field(default_factory=dict)

    @property
    def counts(self) -> Counter[Status]:
        return Counter(self.statuses)

    def __repr__(self) -> str:
        return f"<Outcome: {', '.join([f'{n} {status}' for status, n in self.counts.items()] + list(self.details.values())[:1])}>"

    def _note(self, index: int, reply: Mapping[str, Any]) -> bool:
        """Takes what a station said of a reading, and returns whether that settled it."""
        was, now = _CERTAINTY.get(self.statuses[index], _FINAL), _CERTAINTY.get(reply["status"], _FINAL)
        if was != _FINAL and now >= was:
            self.statuses[index] = reply["status"]
            self.details.pop(index, None)
            if "detail" in reply:
                self.details[index] = reply["detail"]
            if "grace_ms" in reply:
                self.delayed[index] = reply["grace_ms"]
        return was < now == _FINAL


class _RetryBudget:
    """How many readings may be resent: a tenth of those that were settled in the last ten seconds or so, and one batch a second."""

    def __init__(self) -> None:
        self._readings = 0.0
        self._at = self._free_at = time.monotonic()

    def add(self, readings: float) -> None:
        now = time.monotonic()
        self._readings = self._readings * math.exp((self._at - now) / 10) + readings
        self._at = now

    def spend(self, readings: int) -> bool:
        self.add(0)
        if self._readings >= readings:
            self._readings -= readings
        elif self._at >= self._free_at:
            self._free_at = self._at + 1
        else:
            return False
        return True


@dataclass(eq=False)
class _Station:
    url: str
    heard: float = -math.inf
    failed: float = -math.inf
    refuses_token: bool = False


@dataclass(eq=False)
class _Batch:
    readings: list[dict[str, Any]]  # the whole submission's
    outcome: Outcome
    indexes: list[int]  # of those that this batch has still to settle
    station: _Station | None = None  # that it was last sent to
    resend: bool = False  # a station may have taken it before
    under_way: bool = False  # in a request that it may share with others
    given_up: bool = False

    def note(self, replies: Iterator[Mapping[str, Any]]) -> int:
        """Takes a reply for each of its readings, and returns how many they settled."""
        return sum(not self.given_up and self.outcome._note(i, reply) for i, reply in zip(self.indexes, replies, strict=False))


class Sender:
    """Sends readings to the first of some stations that works, and resends those whose fate is unknown. A reading counts once however often it is sent.

    `Client.sender` makes one with the cluster's own settings. Make one directly if your token may only send.
    `silence_s` is a little over the city's time between commits. `grace_s` and `later_graces_s` hold until a station has stated the city's graces.

    It gives readings up after `give_up_s`: by default the city's resend horizon, `horizon_s`, plus its last later grace.
    While over `max_held` readings from `submit` are unsettled, it gives up the oldest. Threads can share a sender.
    """

    def __init__(
        self, stations: Sequence[str], *, token: str | None = None, ca: str | None = None, grace_s: float = 0.5, later_graces_s: Sequence[float] = (),
        silence_s: float = 0.65, horizon_s: float = 60, give_up_s: float | None = None, max_held: int = 1_000_000,
    ) -> None:
        self._http = httpx.AsyncClient(**connection_settings(stations, token, ca), timeout=_ACK_TIMEOUT_S, limits=httpx.Limits(max_connections=None))
        self._stations = [_Station(url.rstrip("/") + "/v1/readings") for url in stations]
        self._graces_s = [grace_s, *later_graces_s]
        self._silence_s, self._horizon_s, self._give_up_s = silence_s, horizon_s, give_up_s
        self._held: dict[asyncio.Future[None], int] = {}  # the size of each submission, oldest first, by what gives it up
        self._room = max_held
        self._budget = _RetryBudget()
        self._backlog: list[tuple[tuple[float, ...], _Batch, asyncio.Future[bool]]] = []  # a heap
        self._arrivals = itertools.count()
        self._old_posts: set[asyncio.Task[Any] | None] = set()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="gridline sender", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def send(self, readings: Iterable[Reading] | pd.DataFrame) -> Outcome:
        """Sends readings, and waits until they are settled or given up. Those that no station took are then "shed" or "unknown"."""
        return self._start(readings, bounded=False).result()

    def submit(self, readings: Iterable[Reading] | pd.DataFrame) -> concurrent.futures.Future[Outcome]:
        """Sends without waiting. A live feed should use this, so that trouble with one batch does not make the next one late."""
        return self._start(readings, bounded=True)

    def _start(self, readings: Iterable[Reading] | pd.DataFrame, *, bounded: bool) -> concurrent.futures.Future[Outcome]:
        rows: Iterable[Mapping[Any, Any]] = readings.to_dict("records") if isinstance(readings, pd.DataFrame) else readings
        return asyncio.run_coroutine_threadsafe(self._submit([_plain(row) for row in rows], bounded), self._loop)

    def close(self) -> None:
        """Waits for what was submitted, and ends the connections."""

        async def finish() -> None:
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
            await self._http.aclose()

        if not self._loop.is_closed():
            asyncio.run_coroutine_threadsafe(finish(), self._loop).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _submit(self, readings: list[dict[str, Any]], bounded: bool) -> Outcome:
        outcome = Outcome(["shed"] * len(readings))
        live: list[int] = []
        old: list[int] = []
        for i, reading in enumerate(readings):
            (live if self._is_live(reading) else old).append(i)
        batches = [_Batch(readings, outcome, part[first:first + _BATCH]) for part in (live, old) for first in range(0, len(part), _BATCH)]
        tasks = [asyncio.create_task(self._settle(batch)) for batch in batches]
        began, settled, crowded_out = time.monotonic(), asyncio.gather(*tasks), self._loop.create_future()
        if bounded:
            self._hold(crowded_out, len(readings))
        try:
            # The limit grows if a station tells of a longer grace meanwhile.
            while not settled.done() and not crowded_out.done() and (left := began + self._patience_s() - time.monotonic()) > 0:
                await asyncio.wait([settled, crowded_out], timeout=left, return_when=asyncio.FIRST_COMPLETED)
            if settled.done():
                settled.result()
        finally:
            self._room += self._held.pop(crowded_out, 0)
            await _cancel([*tasks, settled])
        return outcome

    def _hold(self, crowded_out: asyncio.Future[None], readings: int) -> None:
        while self._held and self._room < readings:
            oldest = next(iter(self._held))
            self._room += self._held.pop(oldest)
            oldest.set_result(None)
        self._held[crowded_out] = readings
        self._room -= readings

    def _patience_s(self) -> float:
        return self._graces_s[-1] - self._graces_s[0] + self._horizon_s if self._give_up_s is None else self._give_up_s

    def _deadline(self, reading: Mapping[str, Any], now: float) -> float:
        """Returns when the grace ends in which a reading would now be saved, or infinity if its last has ended."""
        if not isinstance(ms := reading.get("time_ms"), int | float):
            return math.inf
        return next((end for grace in self._graces_s if (end := ms // 1000 + 1 + grace) > now), math.inf)

    def _is_live(self, reading: Mapping[str, Any]) -> bool:
        """A reading is live while its second is not sealed. One without a proper time is too, so that the station soon says what is wrong."""
        ms = reading.get("time_ms")
        return not isinstance(ms, int | float) or ms // 1000 + 1 + self._graces_s[0] > time.time()

    def _pick(self, but: _Station | None = None) -> _Station:
        """Returns the first station that has not failed lately, or else the one that failed longest ago."""
        horizon = time.monotonic() - _AVOID_S
        return min(self._stations, key=lambda s: (s is but, max(s.failed, horizon)))

    def _token_is_refused(self) -> bool:
        """One station's word is not enough, since it may not have heard of a new token."""
        return sum(s.refuses_token for s in self._stations) >= min(len(self._stations), _MOST_REFUSALS)

    async def _settle(self, batch: _Batch) -> None:
        for failures in itertools.count(1):
            live = any(self._is_live(batch.readings[i]) for i in batch.indexes)
            taken = await (self._attempt(batch) if live else self._queue(batch))
            # What no station took is sent elsewhere free of charge, since that adds no load.
            if taken:
                # One station may be overloaded by itself, so live readings that it shed get one more chance.
                again = {"unknown", "shed"} if live and not batch.resend and len(self._stations) > 1 else {"unknown"}
                batch.indexes = [i for i in batch.indexes if batch.outcome.statuses[i] in again or self._is_worth_resending(batch, i)]
                batch.resend = True
            if not batch.indexes:
                return
            if not live or failures >= _HASTY_TRIES:
                longest = _LONGEST_LIVE_PAUSE_S if live or self._is_nearly_late(batch) else _LONGEST_PAUSE_S
                await asyncio.sleep(min(_FIRST_PAUSE_S * 2 ** min(failures - 1, 8), longest) * random.uniform(0.5, 1))
            while taken and not self._budget.spend(len(batch.indexes)):
                batch.indexes = [i for i in batch.indexes if self._is_worth_resending(batch, i)]  # that one more chance was now or never
                if not batch.indexes:
                    return
                await asyncio.sleep(0.05)

    async def _queue(self, batch: _Batch) -> bool:
        """Sends a batch behind the live ones, by the end of its present grace. Returns whether a station may have taken it."""
        now, taken = time.time(), self._loop.create_future()
        deadline = min(self._deadline(batch.readings[i], now) for i in batch.indexes)
        heapq.heappush(self._backlog, ((deadline, not batch.resend, next(self._arrivals)), batch, taken))
        self._send_backlog()
        try:
            return bool(await taken)
        finally:
            if batch.under_way:  # It is given up, but the station may have the readings even so.
                batch.note(itertools.repeat({"status": "unknown"}))
                batch.given_up = True

    def _send_backlog(self) -> None:
        """Puts small batches together. An outage leaves thousands, and a request costs far more than its readings."""
        while self._backlog and len(self._old_posts) < _OLD_BATCHES:
            turns: dict[_Batch, asyncio.Future[bool]] = {}
            room = _BATCH
            while self._backlog and len(self._backlog[0][1].indexes) <= room:
                _, batch, taken = heapq.heappop(self._backlog)
                if not taken.cancelled():
                    turns[batch], batch.under_way = taken, True
                    room -= len(batch.indexes)
            if turns:
                self._old_posts.add(asyncio.create_task(self._post_old(turns)))

    async def _post_old(self, turns: dict[_Batch, asyncio.Future[bool]]) -> None:
        station = self._pick(but=next(iter(turns)).station)
        (result,) = await asyncio.gather(self._post(list(turns), station), return_exceptions=True)
        for batch, taken in turns.items():
            batch.under_way = False
            if not taken.cancelled():
                taken.set_exception(result) if isinstance(result, BaseException) else taken.set_result(result)
        if station.failed > -math.inf:  # The rest of the backlog would fare no better.
            await asyncio.sleep(_FIRST_PAUSE_S)
        self._old_posts.discard(asyncio.current_task())
        self._send_backlog()

    def _is_worth_resending(self, batch: _Batch, index: int) -> bool:
        """A reading that was shed is so while a later grace can save it."""
        status = batch.outcome.statuses[index]
        return status == "unknown" or status == "shed" and len(self._graces_s) > 1 and self._deadline(batch.readings[index], time.time()) < math.inf

    def _is_nearly_late(self, batch: _Batch) -> bool:
        now = time.time()
        readings = (batch.readings[i] for i in batch.indexes)
        return any(self._deadline(r, now) < self._deadline(r, now + 2 * _LONGEST_PAUSE_S) == math.inf for r in readings)

    async def _attempt(self, batch: _Batch) -> bool:
        """Sends a live batch, and to a second station too if the first falls silent. Returns whether any may have taken it."""
        station = self._pick(but=batch.station)
        posts = [asyncio.create_task(self._post([batch], station))]
        try:
            while len(posts) == 1 and not (await asyncio.wait(posts, timeout=self._silence_s))[0]:
                if time.monotonic() - station.heard >= self._silence_s:
                    station.failed = time.monotonic()
                    if (other := self._pick(but=station)) is not station and self._budget.spend(len(batch.indexes)):
                        posts.append(asyncio.create_task(self._post([batch], other, hedge=True)))
            taken = False
            for post in asyncio.as_completed(posts):
                taken |= await post
                if not any(batch.outcome.statuses[i] in _CERTAINTY for i in batch.indexes):
                    break
            return taken
        finally:
            await _cancel(posts)

    async def _post(self, batches: Sequence[_Batch], station: _Station, *, hedge: bool = False) -> bool:
        """Makes one request, and notes the statuses. Returns False if the station could not be reached, or refused the token."""
        readings = [batch.readings[i] for batch in batches for i in batch.indexes]
        others: dict[int, dict[str, Any]] = dict.fromkeys(range(len(readings)), {"status": "unknown"})
        try:
            response = await self._http.post(station.url, content=encode({"readings": readings}))
            station.refuses_token = response.status_code in (401, 403)
            if response.is_success:
                reply = response.json()
                others = {other["index"]: {"status": "saved"} | other for other in reply["others"] + reply.get("delayed", [])}
                graces_s = [int(ms) / 1000 for ms in response.headers.get_list("Gridline-Graces-Ms", split_commas=True)]
                self._graces_s = max(graces_s, self._graces_s, key=len)  # None is ever removed, so a shorter list is out of date.
                station.heard = time.monotonic()
                for each in self._stations:  # They may have heard of the token by now.
                    each.refuses_token = False
            elif station.refuses_token and not self._token_is_refused():
                others = dict.fromkeys(others, {"status": "shed", "detail": f"{station.url} refuses the token"})
                return False
            elif not response.is_server_error and response.status_code != 429:
                raise refusal_in(response)
        except (httpx.ConnectError, httpx.ConnectTimeout) as error:
            log.info("cannot reach %s: %r", station.url, error)
            others = dict.fromkeys(others, {"status": "shed", "detail": f"cannot reach {station.url}: {error!r}"})
            return False
        except httpx.TransportError as error:
            log.info("no reply from %s: %r", station.url, error)
        finally:  # also when the wait is given up, for the station may have the readings even so
            saved = {"status": "saved"}
            replies = (others.get(j, saved) for j in range(len(readings)))
            for batch in batches:
                batch.station = batch.station if hedge else station
                # A resend that settles a reading is refunded, so only resends in vain are limited.
                self._budget.add(batch.note(replies) * (1.1 if batch.resend or hedge else 0.1))
            station.failed = time.monotonic() if any(other["status"] in ("unknown", "shed") for other in others.values()) else -math.inf
        return True


async def _cancel(tasks: Sequence[asyncio.Future[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def _plain(reading: Mapping[str, Any]) -> dict[str, Any]:
    """Keeps a reading's own fields, as plain values. What is missing or not a finite number is left out, and the station names it if it is needed."""
    plain = {}
    for name in Reading.__annotations__:
        value = reading.get(name)
        value = value.item() if value is not None and hasattr(value, "item") else value
        if value is not None and value is not pd.NA and not (isinstance(value, float) and not math.isfinite(value)):
            plain[name] = value
    if isinstance(vehicle := plain.pop("vehicle", None), float) and vehicle.is_integer():
        # One missing id makes pandas hold all the others as floats. Beyond 2**53 they have lost digits, and would name other vehicles.
        vehicle = int(vehicle) if abs(vehicle) < 2**53 else None
    return plain if vehicle is None else {"vehicle": str(vehicle), **plain}
