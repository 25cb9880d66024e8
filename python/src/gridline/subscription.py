"""Live answers, which go on at another gateway when one fails."""

import json
import logging
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Generator, Iterator, Mapping, Sequence
from typing import Any, Generic, Self, TypeVar

import httpx
import numpy as np
from numpy.typing import NDArray

from .answers import Answer
from .errors import NoRoom, NotAllowed, NotFound, Refused, Unavailable
from .gateways import Gateways

log = logging.getLogger("gridline")

_RETRY_S = 0.25  # the pause after every gateway has been tried
_PROBE_S = 1.0  # how often a subscription at an isolated gateway tries the others
MAX_POSITIONS = 1 << 16  # fit in a request; with more, the gateway repeats some answers
_MANY_POSITIONS = 1000  # a token's rate may hold up a request with more for longer than it waits

T = TypeVar("T")


class Position:
    """How far the answers under one id have been read."""

    def __init__(self) -> None:
        self.last = -1, 0  # the generation and the end of the last answer
        self._greatest = -1  # of all generations
        self._generations: set[int] = set()  # all that have been read
        self._first_ms = 0  # the end of the first window that was read
        self._whole_ms = 0  # the latest end of a whole window in any generation
        self._version: str | None = None  # of the network of the last answer
        self._rows_ms = np.zeros(0, np.int64)  # by rows_left: up to where each segment's answers on that version have been read

    def advance(self, answer: dict[str, Any], stated: bool) -> bool:
        """Moves on to an answer, if it is new.

        A generation that is greater than all before begins where the gateway says: after this position, unless another query
        has taken the id. Any other switch means that
        the coordinators have lost a generation. One that was read before goes on after all the windows that have been read.
        One that was not may be another query, which was made after the loss, so the gateway says where it begins.
        It can do so only if this position was `stated` to it. Otherwise every generation goes on after all the windows that have been read.
        """
        generation, end_ms = answer["generation"], answer["end_ms"]
        if generation <= self._greatest or not stated:
            read_ms = self._first_ms
            if generation == self.last[0]:
                read_ms = self.last[1]
            elif not stated or generation in self._generations:
                read_ms = self._whole_ms
            if end_ms <= read_ms:
                return False
            if answer["status"] == "gap":
                answer["first_end_ms"] = max(answer["first_end_ms"], read_ms + 1000)
        first_ms = answer.get("first_end_ms") or end_ms
        if first_ms <= self.last[1] or answer.get("network_version") != self._version:
            self._version, self._rows_ms = answer.get("network_version"), np.zeros(0, np.int64)
        self.last = generation, first_ms - 1000 if answer.get("rows_left") else end_ms
        self._generations.add(generation)
        self._first_ms = self._first_ms or end_ms
        self._greatest = max(self._greatest, generation)
        self._whole_ms = max(self._whole_ms, self.last[1])
        return True

    def advance_rows(self, rows_left: NDArray[np.int64], end_ms: int) -> NDArray[np.int64]:
        """Follows `advance` for some segments' answers to one window or gap, and returns up to where each had been read.

        A window that was cut short is sent again from its first row, in the same order.
        """
        if (more := rows_left[0] + 1 - len(self._rows_ms)) > 0:
            self._rows_ms = np.pad(self._rows_ms, (0, more))
        read_ms: NDArray[np.int64] = self._rows_ms[rows_left]
        self._rows_ms[rows_left] = np.maximum(read_ms, end_ms)
        return read_ms

    def is_new(self, answer: dict[str, Any], stated: bool) -> bool:
        """Is `advance` for any answer, of a query or of a segment."""
        if not self.advance(answer, stated):
            return False
        if "rows_left" not in answer:
            return True
        read_ms = int(self.advance_rows(np.array([answer["rows_left"]]), answer["end_ms"])[0])
        if answer["status"] == "gap":
            answer["first_end_ms"] = max(answer["first_end_ms"], read_ms + 1000)
        return bool(answer["end_ms"] > read_ms)


class Stream(ABC, Generic[T]):
    """A stream of answers, in whichever format, that goes on at another gateway when one fails."""

    _HEADERS: Mapping[str, str] = {}

    def __init__(self, gateways: Gateways, queries: Sequence[str], after_ms: int | None, silence_s: float, **more: Any) -> None:
        self._gateways = gateways
        self._silence_s = silence_s
        self._request: dict[str, Any] = {"queries": list(queries), "keep_alive_ms": min(max(int(silence_s * 250), 20), 60_000)}
        self._request |= {name: value for name, value in more.items() if value}
        if after_ms is not None:
            self._request["after_ms"] = after_ms
        self._brief = False  # until a gateway accepts, requests leave out the positions, which are over the token's limits
        self._connect(gateways.urls)
        self._answers = self._follow()

    @abstractmethod
    def _last_windows(self) -> dict[str, tuple[int, int]] | None:
        """Returns the generation and the end of each query's last answer, or None if there are over MAX_POSITIONS."""

    @abstractmethod
    def _decode(self, response: httpx.Response) -> Iterator[T | None]:
        """Yields what is new, and None whenever the gateway says that it is isolated. It keeps the request's event id up to date."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        return next(self._answers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the subscription, and frees its connection."""
        self._answers.close()
        self._response.close()

    def _connect(self, urls: Sequence[str], **more: bool) -> None:
        last = None if self._brief else self._last_windows()
        request = self._request | more | {
            "generation_of": {query: generation for query, (generation, _) in (last or {}).items()},
            "after_ms_of": {query: end_ms for query, (_, end_ms) in (last or {}).items()},
        }
        began = time.monotonic()
        try:
            self._url, self._response = self._gateways.open("POST", "/v1/answers", request, timeout=self._silence_s, stream=True, urls=urls, headers=self._HEADERS)
        except (Refused, Unavailable) as error:
            if isinstance(error, Refused):
                over_limit = error.status in (httpx.codes.REQUEST_ENTITY_TOO_LARGE, httpx.codes.TOO_MANY_REQUESTS)
            else:
                over_limit = len(last or ()) > _MANY_POSITIONS and time.monotonic() - began >= self._silence_s
            if not (last and over_limit):
                raise
            self._brief = True
            return self._connect(urls, **more)
        self._request["last_event_id"] = self._response.headers["Gridline-Start"]
        self._positioned, self._brief = last is not None, False

    def _follow(self) -> Generator[T, None, None]:
        while True:
            response = self._response
            try:
                yield from self._read(response)
            except httpx.TransportError as error:
                log.info("leaving the gateway %s: %r", self._url, error)
            finally:
                response.close()
            if self._response is response and not self._reconnect():
                return

    def _read(self, response: httpx.Response) -> Generator[T, None, None]:
        """Reads one connection until it ends, or a better one has been made."""
        probed = -_PROBE_S
        for item in self._decode(response):
            if item is not None:
                yield item
            elif time.monotonic() - probed > _PROBE_S:
                try:
                    self._connect(self._gateways.after(self._url), unless_isolated=True)
                    return
                except (Unavailable, NotFound, NotAllowed, NoRoom):  # no other can do better
                    probed = time.monotonic()

    def _reconnect(self) -> bool:
        """Returns False if the queries are gone."""
        warned = False
        while True:
            time.sleep(_RETRY_S)
            try:
                self._connect([*self._gateways.after(self._url), self._url])
                return True
            except (Unavailable, NoRoom, NotFound) as error:
                if isinstance(error, NotFound) and error.fields:  # A proxy's names none.
                    return False
                if isinstance(error, Refused):  # Streams that have been left count for a while. Another gateway may have room meanwhile.
                    self._url = [*self._gateways.after(self._url), self._url][0]
                if not warned:
                    log.warning("waiting for answers: %s", error)
                warned = True


class Subscription(Stream[Answer]):
    """An iterator over every window of some queries, once and in order. `Client.watch` makes one.

    While no gateway serves, it waits and logs a warning. It ends when all its queries have been deleted.
    """

    def __init__(self, gateways: Gateways, queries: Sequence[str], after_ms: int | None, count: int | None, silence_s: float, **choice: Any) -> None:
        self._left = count
        self._positions: dict[str, Position] = defaultdict(Position)
        super().__init__(gateways, queries, after_ms, silence_s, **choice)

    def __next__(self) -> Answer:
        if self._left is not None:
            if self._left <= 0:
                self.close()
            self._left -= 1
        return next(self._answers)

    def _last_windows(self) -> dict[str, tuple[int, int]] | None:
        return None if len(self._positions) > MAX_POSITIONS else {query: position.last for query, position in self._positions.items()}

    def _decode(self, response: httpx.Response) -> Iterator[Answer | None]:
        event_id = self._request["last_event_id"]
        caught_up: set[str] = set()  # the queries that have had a new answer in this stream, so that its gateway knows their positions
        for line in _lines(response):
            if line.startswith(b"id: "):
                event_id = line[4:].decode()
            elif line.startswith(b"data: "):
                answer = json.loads(line[6:])
                self._request["last_event_id"] = event_id
                if self._positions[answer["query"]].is_new(answer, self._positioned or answer["query"] in caught_up):
                    caught_up.add(answer["query"])
                    yield Answer.from_json(answer)
            elif line == b": isolated":
                yield None


def _lines(response: httpx.Response) -> Generator[bytes, None, None]:
    """Unlike httpx's own lines, these end only at a newline, and one that a failure cut short is dropped."""
    rest = b""
    for chunk in response.iter_bytes():
        *lines, rest = (rest + chunk).split(b"\n")
        yield from lines
