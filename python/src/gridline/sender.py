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
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Self

import httpx
import pandas as pd

from .errors import refusal_in
from .futures import LightFuture
from .gateways import connection_settings
from .headings import Filler
from .intervals import Meter
from .readings import Encoded, Reading, encode_readings

log = logging.getLogger("gridline")

Status = Literal["saved", "late", "early", "invalid", "unknown", "expired", "shed"]

_BATCH = 4096
_GATHER_S = 0.02  # small submissions wait so long for others, since a request costs far more than its readings
_STATUSES_PER_HELD = 16  # bounds the statuses that wait for the last readings of their calls, as a multiple of max_held
_ACK_TIMEOUT_S = 10
_AVOID_S = 10  # how long a station that failed is passed over
_OLD_SILENCES = 3  # readings that are not live wait for so many periods of silence
_PROBE_EVERY_S = 1  # a silent station is sent an empty request at most this often
_FIND_EVERY_S = 2  # while a station fails, the addresses are asked for again this often
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.25, 8
_LONGEST_LIVE_PAUSE_S = 1  # a longer one could outlast the grace
_HASTY_TRIES = 3  # live readings get so many without a pause
_MOST_REFUSALS = 5  # so many stations that refuse a token speak for all
_OLD_BATCHES = 4  # requests with readings that are not live, under way at once
_MOST_OLD_BATCHES = 64  # That number grows while they are saved promptly.
_SMALLEST_OLD_BATCH = 128  # While even the fewest time out, they shrink to this size.
_LONGEST_LATE_S = 6 * 3600  # that any city can have
_USUAL_LATE_S = {"2m": 120, "10m": 600, "1h": 3600, "6h": _LONGEST_LATE_S}  # the values that are proposed
_SURELY_EARLY_S = 60  # a reading that is so far ahead is not live, and no earlier request can have saved it

# "shed" and "early" speak only of one request, so they do not undo an "unknown" from another. Every other status is final.
_CERTAINTY = {"shed": 0, "early": 1, "unknown": 2}
_FINAL = 3
_SAVED, _UNKNOWN = {"status": "saved"}, {"status": "unknown"}


@dataclass
class Outcome:
    """What became of some readings, in their order. Only "saved" ones surely count. `details` explains some of the others, by index.

    For each that was saved after its second's seal, `counted_from_ms` has the first cut-off that counts it, by index.
    `delayed` has an upper bound on that, in milliseconds from the end of its second.
    """

    statuses: list[Status]
    details: dict[int, str] = field(default_factory=dict)
    delayed: dict[int, int] = field(default_factory=dict)
    counted_from_ms: dict[int, int] = field(default_factory=dict)

    @property
    def counts(self) -> Counter[Status]:
        return Counter(self.statuses)

    def __repr__(self) -> str:
        return f"<Outcome: {', '.join([f'{n} {status}' for status, n in self.counts.items()] + list(self.details.values())[:1])}>"

    def _note(self, index: int, reply: Mapping[str, Any], end: float) -> bool:
        """Takes what a station said of a reading whose second has some end, and returns whether that settled it."""
        was, now = _CERTAINTY.get(self.statuses[index], _FINAL), _CERTAINTY.get(reply["status"], _FINAL)
        if was != _FINAL and (now >= was or reply["status"] == "early" and end > time.time() + _SURELY_EARLY_S):
            self.statuses[index] = reply["status"]
            self.details.pop(index, None)
            if "detail" in reply:
                self.details[index] = reply["detail"]
            if "grace_ms" in reply:
                self.delayed[index], self.counted_from_ms[index] = reply["grace_ms"], reply["counted_from_ms"]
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
    silent: bool = False  # it is passed over until it has answered again
    probe: asyncio.Task[None] | None = None
    refuses_token: bool = False
    doubtful: bool = False  # its address has given a reply that no station gives
    idle: list[httpx.AsyncClient] = field(default_factory=list)

    async def post(self, body: bytes, settings: Mapping[str, Any]) -> httpx.Response:
        """Each request under way has a client of its own, since one client's time for a request grows with the square of its connections."""
        client = self.idle.pop() if self.idle else httpx.AsyncClient(**settings, timeout=_ACK_TIMEOUT_S)
        try:
            response = await client.post(self.url, content=body)
            self.silent = False
            return response
        except httpx.TimeoutException:
            self.silent = self.silent or time.monotonic() - self.heard >= _ACK_TIMEOUT_S
            raise
        finally:
            self.idle.append(client)


@dataclass(eq=False)
class _Submission:
    """The readings of one call, or of several small ones end to end."""

    readings: Encoded = field(default_factory=Encoded)
    calls: list[tuple[range, concurrent.futures.Future[Outcome]]] = field(default_factory=list)  # that have no result yet
    outcome: Outcome = field(default_factory=lambda: Outcome([]))
    held: int = 0  # how many of its readings count against max_held

    def add(self, readings: Encoded) -> concurrent.futures.Future[Outcome]:
        first = len(self.readings.texts)
        result: LightFuture[Outcome] = LightFuture()
        self.readings.texts += readings.texts
        self.readings.ends += readings.ends
        self.calls.append((range(first, len(self.readings.texts)), result))
        return result

    def report(self, *, unsettled_too: bool) -> None:
        """Gives calls their results. None waits for another's readings."""
        calls, self.calls, whole = self.calls, [], self.outcome
        for own, result in calls:
            part = Outcome(whole.statuses[own.start:own.stop])
            if not unsettled_too and not _CERTAINTY.keys().isdisjoint(part.statuses):
                self.calls.append((own, result))
                continue
            if whole.details or whole.delayed:
                part.details = {i - own.start: whole.details[i] for i in own if i in whole.details}
                part.delayed = {i - own.start: whole.delayed[i] for i in own if i in whole.delayed}
                part.counted_from_ms = {i: whole.counted_from_ms[i + own.start] for i in part.delayed}
            if result.set_running_or_notify_cancel():
                result.set_result(part)


@dataclass(eq=False)
class _Batch:
    submission: _Submission
    indexes: list[int]  # of the submission's readings that this batch has still to settle
    station: _Station | None = None  # that it was last sent to
    resend: bool = False  # a station may have taken it before
    under_way: bool = False  # in a request that it may share with others
    given_up: bool = False

    @property
    def outcome(self) -> Outcome:
        return self.submission.outcome

    def ends(self) -> set[float]:
        return set(map(self.submission.readings.ends.__getitem__, self.indexes))

    def is_done(self) -> bool:
        return self.given_up or _CERTAINTY.keys().isdisjoint(map(self.outcome.statuses.__getitem__, self.indexes))

    def note(self, others: Mapping[int, Mapping[str, Any]], first: int = 0) -> int:
        """Takes a request's replies for all but the readings that were simply saved. Its own begin at first. Returns how many it settled."""
        if self.given_up:
            return 0
        statuses, settled, own = self.outcome.statuses, len(self.indexes), slice(self.indexes[0], self.indexes[-1] + 1)
        if not others and not self.outcome.details and statuses[own].count("shed") == settled == own.stop - own.start:
            statuses[own] = ["saved"] * settled
        else:
            settled = sum(self.outcome._note(i, others.get(j, _SAVED), self.submission.readings.ends[i]) for j, i in enumerate(self.indexes, first))
        if len(self.submission.calls) > 1:
            self.submission.report(unsettled_too=False)
        return settled


class Sender:
    """Sends readings to the first of some stations that works, and resends those whose fate is unknown. A reading counts once however often it is sent.

    `Client.sender` makes one with the cluster's own settings. Make one directly if your token may only send.
    `silence_s` is a little over the city's time between commits. `grace_s` and `late_s` hold until a station has stated the city's.
    `later_graces_s` sets `late_s` to its largest value, less `grace_s`.

    It gives readings up after `give_up_s`: by default the city's `late_s` plus its resend horizon, `horizon_s`.
    Until `late_s` is given or stated, it takes that to be six hours. It logs a warning if readings are refused that a longer one would save.
    While over `max_held` readings from `submit` are unsettled, it gives up the oldest. Threads can share a sender.
    While a station fails, it calls `find_stations` now and then for their present URLs.

    A reading without a heading gets one from its vehicle's earlier readings, where their positions and speeds agree on it.
    With `fill_headings=False` it is sent as it is. It logs a warning if vehicles that report often outweigh the others, which a `Thinner` mends.
    """

    def __init__(
        self, stations: Sequence[str], *, token: str | None = None, ca: str | None = None, grace_s: float = 0.5, late_s: float | None = None,
        later_graces_s: Sequence[float] | None = None,
        silence_s: float = 0.65, horizon_s: float = 60, give_up_s: float | None = None, max_held: int = 1_000_000,
        find_stations: Callable[[], Sequence[str]] | None = None, fill_headings: bool = True,
    ) -> None:
        self._filler, self._meter = Filler() if fill_headings else None, Meter()
        self._settings = connection_settings(stations, token, ca)
        self._every_station: dict[str, _Station] = {}  # by URL, with those that have moved
        self._use(stations)
        self._find_stations, self._find_after = find_stations, -math.inf
        if later_graces_s is not None:
            late_s = max(later_graces_s, default=grace_s) - grace_s
        self._grace_s, self._late_s = grace_s, late_s or 0
        self._knows_late, self._warned, self._advised_s = late_s is not None, False, 0
        self._silence_s, self._horizon_s, self._give_up_s = silence_s, horizon_s, give_up_s
        self._held: dict[_Submission, asyncio.Future[None]] = {}  # what gives each up, oldest first
        self._room, self._room_for_statuses = max_held, _STATUSES_PER_HELD * max_held
        self._most_gathered = min(_BATCH, max_held // 100)  # They are given up together.
        self._gathering = threading.Lock()
        self._gathered = _Submission()
        self._most_sent = _BATCH  # in one request; it shrinks if that is too large for the token
        self._budget = _RetryBudget()
        self._backlog: list[tuple[tuple[float, ...], _Batch, asyncio.Future[bool]]] = []  # a heap
        self._arrivals = itertools.count()
        self._old_posts: set[asyncio.Task[Any] | None] = set()
        self._old_window, self._old_size = _OLD_BATCHES, _BATCH
        self._errands: set[asyncio.Task[None]] = set()  # no submission waits for them
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="gridline sender", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def send(self, readings: Iterable[Reading] | pd.DataFrame) -> Outcome:
        """Sends readings, and waits until they are settled or given up. Those that no station took are then "shed" or "unknown"."""
        return self._start(encode_readings(readings, self._filler, self._meter), bounded=False).result()

    def submit(self, readings: Iterable[Reading] | pd.DataFrame) -> concurrent.futures.Future[Outcome]:
        """Sends without waiting. A live feed should use this, so that trouble with one batch does not make the next one late.

        It may be called for each reading as it comes: small calls share their requests.
        """
        encoded = encode_readings(readings, self._filler, self._meter)
        if len(encoded.texts) >= self._most_gathered:
            return self._start(encoded, bounded=True)
        with self._gathering:
            if len(self._gathered.readings.texts) + len(encoded.texts) > self._most_gathered:
                self._send_gathered()
            if not self._gathered.calls:
                asyncio.run_coroutine_threadsafe(self._gather(self._gathered), self._loop)
            return self._gathered.add(encoded)

    async def _gather(self, submission: _Submission) -> None:
        await asyncio.sleep(_GATHER_S)
        with self._gathering:
            if self._gathered is not submission:
                return
            self._gathered = _Submission()
        await self._submit(submission, bounded=True)

    def _send_gathered(self) -> None:
        if self._gathered.calls:
            asyncio.run_coroutine_threadsafe(self._submit(self._gathered, bounded=True), self._loop)
            self._gathered = _Submission()

    def _start(self, readings: Encoded, *, bounded: bool) -> concurrent.futures.Future[Outcome]:
        submission = _Submission()
        result = submission.add(readings)
        with self._gathering:
            self._send_gathered()
            work = asyncio.run_coroutine_threadsafe(self._submit(submission, bounded=bounded), self._loop)
        result.add_done_callback(lambda _: result.cancelled() and work.cancel())
        return result

    def close(self) -> None:
        """Waits for what was submitted, and ends the connections."""

        async def finish() -> None:
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task(), *self._errands}, return_exceptions=True)
            await _cancel(list(asyncio.all_tasks() - {asyncio.current_task()}))
            await asyncio.gather(*(client.aclose() for station in self._every_station.values() for client in station.idle))

        if not self._loop.is_closed():
            asyncio.run_coroutine_threadsafe(finish(), self._loop).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _submit(self, submission: _Submission, *, bounded: bool) -> None:
        ends, sealed = submission.readings.ends, self._sealed()
        submission.outcome.statuses = ["shed"] * len(ends)
        early = time.time() + _SURELY_EARLY_S
        old = [i for i, end in enumerate(ends) if not sealed < end < early] if ends and (min(ends) <= sealed or max(ends) >= early) else []
        live = [i for i, end in enumerate(ends) if sealed < end < early] if old else list(range(len(ends)))
        batches = [_Batch(submission, part[first:first + _BATCH]) for part in (live, old) for first in range(0, len(part), _BATCH)]
        tasks = [asyncio.create_task(self._settle(batch)) for batch in batches]
        began, settled, crowded_out = time.monotonic(), asyncio.gather(*tasks), self._loop.create_future()
        if bounded:
            self._hold(submission, crowded_out)
        try:
            # The limit changes if a station tells of late_s meanwhile.
            while not settled.done() and not crowded_out.done() and (left := began + self._patience_s() - time.monotonic()) > 0:
                await asyncio.wait([settled, crowded_out], timeout=min(left, max(self._horizon_s, 1)), return_when=asyncio.FIRST_COMPLETED)
                if not self._knows_late and not self._warned and time.monotonic() - began >= self._horizon_s:
                    self._warned = True
                    log.warning("no station has taken a request yet, such as %s; the readings are kept", self._stations[0].url)
            if settled.done():
                settled.result()
        except Exception as error:
            calls, submission.calls = submission.calls, []
            for _, result in calls:
                if result.set_running_or_notify_cancel():
                    result.set_exception(error)
        finally:
            self._let_go(submission)
            await _cancel([*tasks, settled])
        if old:
            too_late = [ends[i] for i in old if submission.outcome.statuses[i] in ("late", "expired")]
            self._advise(sealed + self._grace_s - min(too_late, default=math.inf))
        submission.report(unsettled_too=True)

    def _hold(self, submission: _Submission, crowded_out: asyncio.Future[None]) -> None:
        submission.held = len(submission.readings.ends)
        self._room, self._room_for_statuses = self._room - submission.held, self._room_for_statuses - submission.held
        while self._held and min(self._room, self._room_for_statuses) < 0:
            oldest, give_up = next(iter(self._held.items()))
            self._let_go(oldest)
            give_up.set_result(None)
        self._held[submission] = crowded_out

    def _let_go(self, submission: _Submission) -> None:
        if self._held.pop(submission, None) is not None:
            self._room, self._room_for_statuses = self._room + submission.held, self._room_for_statuses + len(submission.readings.ends)

    def _narrow(self, batch: _Batch, left: list[int]) -> None:
        """Leaves a batch only some of its readings. The others will not be sent again, so they are held no longer."""
        submission, done = batch.submission, len(batch.indexes) - len(left)
        if submission in self._held:
            submission.held, self._room = submission.held - done, self._room + done
            for i in set(batch.indexes).difference(left) if submission.held else ():
                submission.readings.texts[i] = b""
        batch.indexes = left

    def _patience_s(self) -> float:
        late_s = self._late_s if self._knows_late else _LONGEST_LATE_S
        return self._grace_s + late_s + self._horizon_s if self._give_up_s is None else self._give_up_s

    def _deadline(self, end: float) -> float:
        """Returns when a reading whose second has this end becomes too late."""
        return end + self._grace_s + self._late_s

    def _advise(self, age_s: float) -> None:
        """Says once how late readings of some age could be saved."""
        name, late_s = next((usual for usual in _USUAL_LATE_S.items() if usual[1] >= 1.25 * age_s), ("6h", _LONGEST_LATE_S))
        if self._grace_s + self._late_s < age_s <= _LONGEST_LATE_S and late_s > self._advised_s:
            self._advised_s = late_s
            log.warning("readings that are %.0f s old are refused as late; to save such readings: gridline late raise %s", math.ceil(age_s), name)

    def _sealed(self) -> float:
        """A reading is live if its second ends after this."""
        return time.time() - self._grace_s

    def _is_live(self, batch: _Batch) -> bool:
        return self._sealed() < max(batch.ends()) < time.time() + _SURELY_EARLY_S

    def _pick(self, but: _Station | None = None) -> _Station:
        """Returns the first station that has not failed lately, or else the one that failed longest ago. Silent ones come last.

        A resend prefers one that has just saved all that it was sent, since those before it in the list may be cut off together.
        """
        now = time.monotonic()
        for station in self._stations:
            if station.silent and station.probe not in self._errands and now - station.failed >= _PROBE_EVERY_S:
                station.probe = self._run_errand(self._probe(station))
        if self._find_stations and now >= self._find_after and any(now - station.failed < _AVOID_S for station in self._stations):
            self._find_after = math.inf
            self._run_errand(self._find(self._find_stations))
        recently = now - _AVOID_S
        return min(self._stations, key=lambda s: (s.silent, s is but, max(s.failed, recently), but is None or s.failed > -math.inf or s.heard < recently))

    def _run_errand(self, errand: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(errand)
        self._errands.add(task)
        task.add_done_callback(self._errands.discard)
        return task

    def _use(self, urls: Sequence[str]) -> None:
        self._stations = [self._every_station.setdefault(url, _Station(url.rstrip("/") + "/v1/readings")) for url in urls]

    async def _find(self, find_stations: Callable[[], Sequence[str]]) -> None:
        try:
            if urls := await asyncio.to_thread(find_stations):
                self._use(urls)
        except Exception as error:  # The stations that it knows may still work.
            log.info("cannot ask where the stations are: %r", error)
        self._find_after = time.monotonic() + _FIND_EVERY_S

    async def _probe(self, station: _Station) -> None:
        """Finds out whether a station is still silent, without risking any readings."""
        try:
            await station.post(b'{"readings":[]}', self._settings)
        except httpx.TransportError:
            station.failed = time.monotonic()

    def _token_is_refused(self) -> bool:
        """One station's word is not enough, since it may not have heard of a new token."""
        return sum(s.refuses_token for s in self._stations) >= min(len(self._stations), _MOST_REFUSALS)

    def _addresses_are_wrong(self) -> bool:
        """A proxy may give any reply for a station that is down, so that counts only until one has been heard."""
        never_heard = all(s.heard == -math.inf for s in self._every_station.values())
        return never_heard and sum(s.doubtful for s in self._stations) >= min(len(self._stations), _MOST_REFUSALS)

    def _request_size(self, *, live: bool) -> int:
        return self._most_sent if live else min(self._most_sent, self._old_size)

    async def _settle_in_parts(self, batch: _Batch, size: int) -> None:
        parts = [batch.indexes[first:first + size] for first in range(0, len(batch.indexes), size)]
        tasks = [asyncio.create_task(self._settle(_Batch(batch.submission, part, resend=batch.resend))) for part in parts]
        try:
            await asyncio.gather(*tasks)
        finally:
            await _cancel(tasks)

    async def _settle(self, batch: _Batch) -> None:
        for failures in itertools.count(1):
            live = self._is_live(batch)
            if len(batch.indexes) > (size := self._request_size(live=live)):
                return await self._settle_in_parts(batch, size)
            taken = await (self._attempt([batch], self._pick(but=batch.station), self._silence_s) if live else self._queue(batch))
            # What no station took is sent elsewhere free of charge, since that adds no load.
            if taken:
                # One station may be overloaded by itself, so live readings that it shed get one more chance.
                again = {"unknown", "shed"} if live and not batch.resend and len(self._stations) > 1 else {"unknown"}
                statuses = batch.outcome.statuses
                self._narrow(batch, [i for i in batch.indexes if statuses[i] in _CERTAINTY and (statuses[i] in again or self._is_worth_resending(batch, i))])
                batch.resend = True
            if not batch.indexes:
                return
            if not live or failures >= _HASTY_TRIES:
                longest = _LONGEST_LIVE_PAUSE_S if live or self._is_nearly_late(batch) else _LONGEST_PAUSE_S
                await asyncio.sleep(min(_FIRST_PAUSE_S * 2 ** min(failures - 1, 8), longest) * random.uniform(0.5, 1))
            while taken and not self._budget.spend(len(batch.indexes)):
                self._narrow(batch, [i for i in batch.indexes if self._is_worth_resending(batch, i)])  # that one more chance was now or never
                if not batch.indexes:
                    return
                await asyncio.sleep(0.05)

    async def _queue(self, batch: _Batch) -> bool:
        """Sends a batch behind the live ones, by how near it is to either end of late_s. Returns whether a station may have taken it."""
        taken = self._loop.create_future()
        self._take_place(batch, taken)
        self._send_backlog()
        try:
            return bool(await taken)
        finally:
            if batch.under_way:  # It is given up, but the station may have the readings even so.
                batch.note(dict.fromkeys(range(len(batch.indexes)), _UNKNOWN))
                batch.given_up = True

    def _take_place(self, batch: _Batch, taken: asyncio.Future[bool]) -> None:
        now, ends = time.time(), batch.ends()
        deadline = min((at for at in map(self._deadline, ends) if at > now), default=math.inf)
        turn = min(deadline, now + max(0, self._sealed() - max(ends))) if deadline < math.inf else deadline
        heapq.heappush(self._backlog, ((turn, not batch.resend, next(self._arrivals), deadline), batch, taken))

    def _send_backlog(self) -> None:
        """Puts small batches together. An outage leaves thousands, and a request costs far more than its readings."""
        while self._backlog and len(self._old_posts) < self._old_window:
            turns: dict[_Batch, asyncio.Future[bool]] = {}
            room = size = self._request_size(live=False)
            while self._backlog and (not turns or len(self._backlog[0][1].indexes) <= room):
                (*_, deadline), batch, taken = heapq.heappop(self._backlog)
                if deadline <= time.time():  # Some have become too late while it waited.
                    self._take_place(batch, taken)
                elif taken.cancelled():
                    continue
                elif len(batch.indexes) > size:  # It comes back in parts.
                    taken.set_result(False)
                else:
                    turns[batch], batch.under_way = taken, True
                    room -= len(batch.indexes)
            if turns:
                self._old_posts.add(asyncio.create_task(self._post_old(turns)))

    async def _post_old(self, turns: dict[_Batch, asyncio.Future[bool]]) -> None:
        station, began = self._pick(but=next(iter(turns)).station), time.monotonic()
        (result,) = await asyncio.gather(self._attempt(list(turns), station, _OLD_SILENCES * self._silence_s), return_exceptions=True)
        statuses = [batch.outcome.statuses[i] for batch in turns for i in batch.indexes]
        self._pace_backlog(statuses, time.monotonic() - began, silent=station.silent)
        for batch, taken in turns.items():
            batch.under_way = False
            if not taken.cancelled():
                taken.set_exception(result) if isinstance(result, BaseException) else taken.set_result(result)
        if station.failed > -math.inf and (not station.silent or self._pick().failed > -math.inf):  # The rest of the backlog would fare no better.
            await asyncio.sleep(_FIRST_PAUSE_S)
        self._old_posts.discard(asyncio.current_task())
        self._send_backlog()

    def _pace_backlog(self, statuses: Sequence[Status], took_s: float, *, silent: bool) -> None:
        """Takes the outcome of a request. Over a narrow link, even the fewest large ones would all time out together.

        Only that makes them smaller. If replies are slow for another reason, small requests would be no quicker.
        """
        size = self._request_size(live=False)
        was_full = bool(self._backlog) and "saved" in statuses and len(statuses) + len(self._backlog[0][1].indexes) > size
        if set(statuses) == {"unknown"} and (silent or took_s >= _ACK_TIMEOUT_S) and self._old_window == _OLD_BATCHES:
            self._old_size = max(self._old_size // 2, _SMALLEST_OLD_BATCH)
        elif was_full and took_s < _ACK_TIMEOUT_S / 2:
            self._old_size = min(self._old_size + _SMALLEST_OLD_BATCH, _BATCH)
        if "shed" in statuses or "unknown" in statuses or took_s > _OLD_SILENCES * self._silence_s:
            self._old_window = max(self._old_window // 2, _OLD_BATCHES)
        elif was_full and size == self._most_sent:
            self._old_window = min(self._old_window + 1, _MOST_OLD_BATCHES)

    def _is_worth_resending(self, batch: _Batch, index: int) -> bool:
        """A reading that was shed is so while it can still be saved."""
        status, end = batch.outcome.statuses[index], batch.submission.readings.ends[index]
        return status == "unknown" or status == "shed" and self._late_s > 0 and self._deadline(end) > time.time()

    def _is_nearly_late(self, batch: _Batch) -> bool:
        now = time.time()
        return any(now < self._deadline(end) <= now + 2 * _LONGEST_PAUSE_S for end in batch.ends())

    async def _attempt(self, batches: Sequence[_Batch], station: _Station, silence_s: float) -> bool:
        """Sends batches, and to another station too whenever all that have them are silent. Returns whether any may have taken them."""
        posts = {asyncio.create_task(self._post(batches, station)): station}  # under way
        tried, sent, taken = {station}, time.monotonic(), False
        try:
            while True:
                for post in (await asyncio.wait(posts, timeout=self._silence_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                    del posts[post]
                    taken |= post.result()
                if not posts or all(batch.is_done() for batch in batches):
                    return taken
                now = time.monotonic()
                if now - max(sent, *(each.heard for each in posts.values())) < silence_s:
                    continue
                for each in posts.values():
                    each.silent, each.failed = True, now
                if taken:
                    if not any(map(self._is_live, batches)):
                        return True  # They are resent, since they could be too late before the request times out.
                elif (other := self._pick()) not in tried and self._budget.spend(sum(len(batch.indexes) for batch in batches)):
                    posts[asyncio.create_task(self._post(batches, other, hedge=True))] = other
                    tried.add(other)
                    sent = now
        finally:
            await _cancel(list(posts))

    async def _post(self, batches: Sequence[_Batch], station: _Station, *, hedge: bool = False) -> bool:
        """Makes one request, and notes the statuses. Returns False if the station could not be reached, or refused the token or the size."""
        readings: list[bytes] = []
        for batch in batches:
            readings += map(batch.submission.readings.texts.__getitem__, batch.indexes)
        others: dict[int, dict[str, Any]] = dict.fromkeys(range(len(readings)), _UNKNOWN)
        try:
            response = await station.post(b'{"readings":[%s]}' % b",".join(readings), self._settings)
            station.refuses_token = response.status_code in (401, 403)
            if (stated := _others_in(response)) is not None:
                others = stated
                graces_s = [int(ms) / 1000 for ms in response.headers.get_list("Gridline-Graces-Ms", split_commas=True)]
                if graces_s:  # A late_s is never lowered, so a shorter one is out of date.
                    self._grace_s, self._late_s = graces_s[0], max(self._late_s, graces_s[-1] - graces_s[0])
                station.heard, self._knows_late = time.monotonic(), True
                for each in self._stations:  # They may have heard of the token by now.
                    each.refuses_token = False
            elif station.refuses_token and not self._token_is_refused():
                others = dict.fromkeys(others, {"status": "shed", "detail": f"{station.url} refuses the token"})
                return False
            elif response.status_code == 413 and len(readings) > 1:
                self._most_sent = min(self._most_sent, len(readings) // 2)
                others = dict.fromkeys(others, {"status": "shed", "detail": f"the request was too large for {station.url}"})
                return False
            elif not response.is_server_error and response.status_code != 429:
                station.doubtful = True
                if response.status_code in (401, 403, 413) or self._addresses_are_wrong():
                    raise refusal_in(response)
                others = dict.fromkeys(others, _UNKNOWN | {"detail": f"{station.url} says {response.status_code}"})
        except (httpx.ConnectError, httpx.ConnectTimeout) as error:
            log.info("cannot reach %s: %r", station.url, error)
            others = dict.fromkeys(others, {"status": "shed", "detail": f"cannot reach {station.url}: {error!r}"})
            return False
        except httpx.TransportError as error:
            log.info("no reply from %s: %r", station.url, error)
        finally:  # also when the wait is given up, for the station may have the readings even so
            first = 0
            for batch in batches:
                batch.station = batch.station if hedge else station
                # A resend that settles a reading is refunded, so only resends in vain are limited.
                self._budget.add(batch.note(others, first) * (1.1 if batch.resend or hedge else 0.1))
                first += len(batch.indexes)
            station.failed = time.monotonic() if any(other["status"] in ("unknown", "shed") for other in others.values()) else -math.inf
        return True


def _others_in(response: httpx.Response) -> dict[int, dict[str, Any]] | None:
    """Returns a station's replies for all but the readings that it simply saved. A proxy's page has none, even if it comes with 200."""
    try:
        reply = response.json() if response.is_success else {}
        return {other["index"]: {"status": "saved"} | other for other in reply["others"] + reply.get("delayed", [])}
    except (ValueError, TypeError, KeyError):
        return None


async def _cancel(tasks: Sequence[asyncio.Future[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
