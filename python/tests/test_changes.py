"""What the client sends when it changes a query."""

import json

import httpx
import pytest

import gridline

OVERTAKEN = (409, {"errors": [{"location": "query.revision", "message": "it has changed"}]})


def client_with(*replies: tuple[int, object]) -> tuple[gridline.Client, list[httpx.Request]]:
    sent: list[httpx.Request] = []
    left = iter(replies)

    def reply(request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return httpx.Response(200, json={"revision": 7 + len(sent)})
        sent.append(request)
        status, body = next(left)
        return httpx.Response(status, json=body)

    client = gridline.Client(["http://one", "http://two"])
    client._gateways.http = httpx.Client(transport=httpx.MockTransport(reply))
    return client, sent


def test_a_try_that_got_no_reply_and_its_repeat_name_the_same_revision() -> None:
    client, sent = client_with((504, {}), OVERTAKEN)
    with pytest.raises(gridline.Conflict):
        client.delete_query("q")
    assert [str(r.url) for r in sent] == ["http://one/v1/queries/q?revision=7", "http://two/v1/queries/q?revision=7"]


def test_a_change_that_another_overtakes_is_made_again() -> None:
    client, sent = client_with(OVERTAKEN, (204, None))
    client.delete_query("q")
    assert [r.url.params["revision"] for r in sent] == ["7", "8"]


def test_a_backfill_begins_in_the_given_zone() -> None:
    client, sent = client_with((201, {"id": "q", "first_end_ms": 0}))
    client.add_query("q", {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [0, 1], [0, 0]]]}, backfill_from="1970-01-02", tz="Asia/Tokyo")
    assert json.loads(sent[0].content)["backfill_from_ms"] == 15 * 3_600_000
