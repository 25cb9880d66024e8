"""The errors that this package raises. Those that come from a server carry its explanation."""

from typing import Any

import httpx


class GridlineError(Exception):
    """The base of all the others."""


class Unavailable(GridlineError):
    """No gateway could serve. The message says what happened at each. Any call is safe to repeat."""


class Refused(GridlineError):
    """A server refused a request.

    `status` is the HTTP status, `detail` the explanation, and `fields` says what is wrong with each field at fault.
    """

    def __init__(self, status: int, detail: str, fields: dict[str, str]) -> None:
        super().__init__(status, detail, fields)
        self.status = status
        self.detail = detail
        self.fields = fields

    def __str__(self) -> str:
        return self.detail


class Invalid(Refused):
    """Something in the request is wrong."""


class NotAllowed(Refused):
    """The token is missing or revoked, or lacks a right."""


class NotFound(Refused):
    """There is no such query."""


class Conflict(Refused):
    """Another query has that id."""


class NoRoom(Refused):
    """The token has reached a limit, or the cluster has no room for the query."""


_KINDS = {400: Invalid, 401: NotAllowed, 403: NotAllowed, 404: NotFound, 409: Conflict, 413: Invalid, 422: Invalid, 429: NoRoom}


def _problem_in(response: httpx.Response) -> dict[str, Any]:
    try:
        return dict(response.json())
    except (ValueError, TypeError):
        return {}


def is_from_proxy(response: httpx.Response) -> bool:
    """Some proxies say 404 for a gateway that is down, or show a page with 200. A gateway's own 404 says what it lacks."""
    if response.status_code == httpx.codes.OK:
        return bool(response.headers.get("Content-Type", "").startswith("text/html"))
    return response.status_code == httpx.codes.NOT_FOUND and _problem_in(response).keys().isdisjoint({"detail", "errors"})


def refusal_in(response: httpx.Response) -> Refused:
    """Reads the RFC 9457 problem in a response. A proxy's response may have none."""
    problem = _problem_in(response)
    fields = {error.get("location", "").removeprefix("body."): error.get("message", "") for error in problem.get("errors") or []}
    detail = problem.get("detail") or f"{response.status_code} {response.reason_phrase}"
    return _KINDS.get(response.status_code, Refused)(response.status_code, detail, fields)
