"""Makes a request of whichever gateway can serve it."""

import contextlib
import json
import ssl
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import httpx

from .errors import Conflict, NotFound, Refused, Unavailable, is_from_proxy, refusal_in

_UNTIL_JOB_S = 5
_MOST_ROUNDS = 10


def needs_revision(method: str, path: str) -> bool:
    """Says whether a request changes what the coordinators keep, and has yet to name a revision."""
    kept = path.startswith(("/v1/queries", "/v1/networks/", "/v1/alerts/", "/v1/tokens/", "/v1/nodes/", "/v1/groups/"))
    url = httpx.URL(path)
    of_history = path.startswith("/v1/queries/") and path.partition("?")[0].count("/") > 3
    return method.upper() != "GET" and kept and not of_history and "revision" not in url.params


def encode(body: Any) -> bytes:
    """Writes JSON, with NumPy's numbers and arrays as plain ones."""

    def plain(value: Any) -> Any:
        if hasattr(value, "tolist"):
            return value.tolist()
        raise TypeError(f"{value!r} cannot be sent")

    return json.dumps(body, default=plain, allow_nan=False).encode()


def connection_settings(urls: Sequence[str], token: str | None, ca: str | None) -> dict[str, Any]:
    """Checks the URLs of some nodes, and returns what an httpx client needs to talk to them."""
    if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
        raise ValueError(f"want a list of URLs such as http://127.0.0.1:8410, not {urls!r}")
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    return {"headers": headers, "verify": ssl.create_default_context(cafile=ca)}


class Gateways:
    """A cluster's gateways. They are interchangeable, and every request is safe to repeat."""

    def __init__(self, urls: Sequence[str], token: str | None, ca: str | None, timeout: float) -> None:
        self._settings = connection_settings(urls, token, ca)
        self.http = httpx.Client(**self._settings)
        self._streams: weakref.WeakSet[httpx.Response] = weakref.WeakSet()
        self.urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        self.token, self.ca, self.timeout = token, ca, timeout

    def close(self) -> None:
        self.http.close()
        for response in list(self._streams):
            response.close()

    def http_for_stream(self) -> httpx.Client:
        """A stream shares no pool. The garbage collector may close it at any moment, also while the same thread holds another pool's lock."""
        return httpx.Client(**self._settings, limits=httpx.Limits(max_keepalive_connections=0))

    def after(self, url: str) -> list[str]:
        """Lists the other gateways, beginning with the next."""
        urls = self.urls
        return urls[urls.index(url) + 1:] + urls[:urls.index(url)]

    def open(
        self, method: str, path: str, body: Any = None, *, timeout: float | None = None, stream: bool = False, urls: Iterable[str] | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[str, httpx.Response]:
        """Tries each gateway once, beginning with the one that served last. Returns the one that served, and its response."""
        content = None if body is None else encode(body)
        failures = []
        unknown_token = None  # a gateway may not have heard of a new token
        http = self.http_for_stream() if stream and not self.http.is_closed else self.http
        for url in self.urls if urls is None else urls:
            request = http.build_request(method, url + path, content=content, headers=headers, timeout=httpx.Timeout(timeout or self.timeout, connect=2))
            try:
                response = http.send(request, stream=stream)
                if response.is_success and not is_from_proxy(response):
                    if stream:
                        self._streams.add(response)
                    self.urls = [url, *self.after(url)]
                    return url, response
                response.read()
            except httpx.TransportError as error:
                failures.append(f"{url}: {str(error) or type(error).__name__}")
                continue
            if response.status_code == 401:
                unknown_token = refusal_in(response)
                continue
            if not response.is_server_error and not is_from_proxy(response):
                raise refusal_in(response)
            failures.append(f"{url}: {refusal_in(response)}")
        if unknown_token and not (failures and stream):  # a subscription waits for the gateways that are down
            raise unknown_token
        raise Unavailable("no gateway could serve: " + "; ".join(failures))

    def change(self, method: str, path: str, body: Any = None, *, timeout: float | None = None) -> httpx.Response:
        """Makes a request that `needs_revision`. Every try names a revision from before the first, so one that runs late cannot undo what was done since."""
        source = "/v1/revision" if path.startswith(("/v1/queries", "/v1/networks", "/v1/alerts")) else "/v1/admin/revision"
        of_cluster = path.startswith(("/v1/nodes", "/v1/groups"))  # which changes those by itself
        rounds = 0
        while True:
            rounds += 1
            first, response = self.open("GET", source, timeout=timeout)
            named = f"{path}{'&' if '?' in path else '?'}revision={response.json()['revision']}"
            untried = iter([first, *self.after(first)])
            try:
                return self.open(method, named, body, timeout=timeout, urls=untried)[1]
            except Conflict as conflict:
                only_try = len(list(untried)) == len(self.urls) - 1  # or the newer change may be an answer to this one
                if "query.revision" not in conflict.fields or not (only_try or of_cluster) or rounds == _MOST_ROUNDS:
                    raise

    def run_job(self, path: str, body: Any, progress: Callable[[float], object] | None) -> Any:
        """Makes a request that may become a job, and returns the JSON of its result. If the gateway loses the job, another begins it again."""
        untried = list(self.urls)
        while True:
            url, response = self.open("POST", path, body, timeout=self.timeout + _UNTIL_JOB_S, urls=untried)
            if response.status_code != httpx.codes.ACCEPTED:
                return response.json()
            job = f"{path}/{response.json()['id']}"
            try:
                while response.status_code == httpx.codes.ACCEPTED:
                    if progress:
                        progress(response.json()["progress"])
                    _, response = self.open("GET", job, timeout=self.timeout + _UNTIL_JOB_S, urls=[url])
                return response.json()
            except (NotFound, Unavailable):
                untried.remove(url)
                if not untried:
                    raise
            finally:  # This cancels a job that was interrupted, and frees the answers of one that is done.
                with contextlib.suppress(Refused, Unavailable):
                    self.open("DELETE", job, timeout=2, urls=[url])
