"""How a question about a period follows its job."""

import httpx
import pytest

from gridline import NotFound, Unavailable
from gridline.gateways import Gateways


def scripted(*replies: tuple[int, object]) -> tuple[Gateways, list[str]]:
    calls: list[str] = []

    def reply(request: httpx.Request) -> httpx.Response:
        status, body = replies[len(calls)]
        calls.append(f"{request.method} {request.url.host}{request.url.path}")
        return httpx.Response(status, json=body)

    gateways = Gateways(["http://one", "http://two"], None, None, 1)
    gateways.http = httpx.Client(transport=httpx.MockTransport(reply))
    return gateways, calls


def test_a_job_that_a_gateway_loses_is_begun_again_at_another() -> None:
    gateways, calls = scripted((202, {"id": "a", "progress": 0.5}), (404, {}), (404, {}), (202, {"id": "b", "progress": 0.1}), (200, {"answers": []}), (204, None))
    shares: list[float] = []
    assert gateways.run_job("/ask", {}, shares.append) == {"answers": []}
    assert calls == ["POST one/ask", "GET one/ask/a", "DELETE one/ask/a", "POST two/ask", "GET two/ask/b", "DELETE two/ask/b"]
    assert shares == [0.5, 0.1]


def test_an_interrupt_cancels_the_job() -> None:
    def interrupt(_: float) -> None:
        raise KeyboardInterrupt

    gateways, calls = scripted((202, {"id": "a", "progress": 0}), (204, None))
    with pytest.raises(KeyboardInterrupt):
        gateways.run_job("/ask", {}, interrupt)
    assert calls == ["POST one/ask", "DELETE one/ask/a"]


def test_a_proxys_not_found_is_not_the_clusters() -> None:
    gateways, _ = scripted((404, None), (200, {}), (404, {"detail": "there is no such query"}), (404, None), (404, None))
    assert gateways.open("GET", "/q")[0] == "http://two"
    for error in NotFound, Unavailable:
        with pytest.raises(error):
            gateways.open("GET", "/q")


def test_a_proxys_page_is_not_the_clusters_reply() -> None:
    gateways = Gateways(["http://proxy", "http://gateway"], None, None, 1)
    replies = iter([httpx.Response(200, html="<html>Back soon</html>"), httpx.Response(200, json={})])
    gateways.http = httpx.Client(transport=httpx.MockTransport(lambda _: next(replies)))
    assert gateways.open("GET", "/q")[0] == "http://gateway"
