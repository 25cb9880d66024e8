"""A Future that is cheap to make."""

import _thread
import concurrent.futures
import threading
from typing import TypeVar

T = TypeVar("T")


class _LazyCondition(_thread.RLock):  # type: ignore[misc]
    """A lock that gets a Condition only once a thread waits on it."""

    _waited: threading.Condition | None = None

    def wait(self, timeout: float | None = None) -> bool:
        self._waited = self._waited or threading.Condition(self)
        return self._waited.wait(timeout)

    def notify_all(self) -> None:
        if self._waited:
            self._waited.notify_all()


class LightFuture(concurrent.futures.Future[T]):
    """Future.__init__ makes a Condition, which is ten objects for the garbage collector. With a future for each reading, that was a third of a sender's time."""

    _state, _result, _exception = "PENDING", None, None

    def __init__(self) -> None:
        self._condition = _LazyCondition()  # type: ignore[assignment]
        self._waiters = []
        self._done_callbacks: list[object] = []
