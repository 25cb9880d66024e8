"""What a subscription yields of a stream in which a query's generation changes."""

import json
from types import SimpleNamespace

import httpx
import pytest

from gridline.gateways import Gateways
from gridline.subscription import Position, Subscription


def watch(*windows: tuple[int, int]) -> list[tuple[int, int]]:
    """Streams gaps of the given generations and seconds, then a last one that must be yielded, and returns those before that."""
    last = 99, 99
    events = (
        {"query": "q", "status": "gap", "reason": "expired", "generation": generation, "start_ms": 0, "first_end_ms": end * 1000, "end_ms": end * 1000,
         "area": {"digest": "0", "bbox": [0, 0, 1, 1]}, "epsilon": 0}
        for generation, end in (*windows, last)
    )
    stream = b"".join(b"data: %s\n\n" % json.dumps(event).encode() for event in events)
    response = SimpleNamespace(headers={"Gridline-Start": "0"}, iter_bytes=lambda: [stream], close=lambda: None)
    gateways = SimpleNamespace(urls=["gateway"], open=lambda *_, **__: ("gateway", response))
    yielded = []
    for answer in Subscription(gateways, ["q"], None, None, 1):
        if answer.generation == last[0]:
            break
        yielded.append((answer.generation, int(answer.end.timestamp())))
    return yielded


def test_a_generation_that_goes_back_is_followed_from_the_next_window() -> None:
    assert watch((1, 1), (2, 2), (2, 3), (1, 2), (1, 3), (1, 4), (1, 4), (1, 5)) == [(1, 1), (2, 2), (2, 3), (1, 4), (1, 5)]


def test_no_window_is_repeated_by_a_gateway_that_still_has_a_lost_generation() -> None:
    assert watch((2, 1), (1, 2), (1, 3), (2, 1), (2, 2), (1, 3), (2, 3), (2, 4), (1, 4), (1, 5)) == [(2, 1), (1, 2), (1, 3), (2, 4), (1, 5)]


def test_another_query_under_a_lost_ones_id_has_all_its_windows() -> None:
    assert watch((2, 1), (2, 2), (2, 3), (1, 2), (1, 2), (1, 3), (1, 4)) == [(2, 1), (2, 2), (2, 3), (1, 2), (1, 3), (1, 4)]


def test_a_generation_greater_than_all_before_starts_afresh() -> None:
    assert watch((1, 2), (1, 3), (1, 4), (2, 2), (2, 3), (1, 4), (1, 5)) == [(1, 2), (1, 3), (1, 4), (2, 2), (2, 3), (1, 5)]


def test_a_query_that_matches_again_repeats_no_window_of_its_gap_at_a_gateway_that_was_not_told_of_it() -> None:
    position = Position()
    assert position.advance({"generation": 1, "status": "gap", "first_end_ms": 1000, "end_ms": 5000}, True)
    assert not position.advance({"generation": 2, "status": "ok", "end_ms": 5000}, False)
    gap = {"generation": 3, "status": "gap", "first_end_ms": 5000, "end_ms": 9000}
    assert position.advance(gap, False) and gap["first_end_ms"] == 6000


@pytest.mark.parametrize("refusal", [429, 404])
def test_a_subscription_outlasts_its_tokens_limits_and_a_proxy(refusal: int) -> None:
    ends = iter([1000, 2000])

    def serve(request: httpx.Request) -> httpx.Response:
        asked = json.loads(request.content)
        if request.url.host == "full":
            return httpx.Response(refusal)
        if asked["after_ms_of"]:
            return httpx.Response(413)
        end = next(ends)
        gap = {"query": "q", "status": "gap", "reason": "", "generation": 1, "start_ms": 0, "first_end_ms": end, "end_ms": end, "epsilon": 0}
        return httpx.Response(200, headers={"Gridline-Start": "1"}, text=f"data: {json.dumps(gap | {'area': {'digest': '0', 'bbox': [0] * 4}})}\n\n")

    gateways = Gateways(["http://first", "http://full"], None, None, 10)
    gateways.http_for_stream = lambda: httpx.Client(transport=httpx.MockTransport(serve))
    assert [answer.end.timestamp() for answer in Subscription(gateways, ["q"], None, 2, 1)] == [1, 2]


def test_a_gateway_that_was_not_told_the_position_cannot_take_a_changed_query_back() -> None:
    position = Position()
    windows = [(1, 5000), (2, 4000), (2, 6000)]
    assert [position.advance({"generation": generation, "status": "ok", "end_ms": end_ms}, False) for generation, end_ms in windows] == [True, False, True]


def test_a_window_that_was_cut_short_goes_on_in_the_next_generation() -> None:
    position = Position()
    window = {"status": "ok", "end_ms": 5000, "network_version": "v"}
    rows = [window | {"generation": generation, "rows_left": left} for generation, left in [(1, 2), (2, 2), (2, 1), (2, 0)]]
    assert [position.is_new(row, True) for row in rows] == [True, False, True, True]


def test_a_stream_without_positions_keeps_the_order_itself_once_it_has_caught_up() -> None:
    # The second stream repeats a window, and then has another query under the id. The third begins with a change that was heard of late.
    streams = iter([[(1, 4000)], [(1, 4000), (1, 5000), (2, 3000)], [(3, 3000), (3, 6000)]])

    def serve(request: httpx.Request) -> httpx.Response:
        if json.loads(request.content)["after_ms_of"]:
            return httpx.Response(413)
        same = {"query": "q", "status": "gap", "reason": "", "start_ms": 0, "epsilon": 0, "area": {"digest": "0", "bbox": [0] * 4}}
        gaps = [same | {"generation": generation, "first_end_ms": end, "end_ms": end} for generation, end in next(streams)]
        return httpx.Response(200, headers={"Gridline-Start": "1"}, text="".join(f"data: {json.dumps(gap)}\n\n" for gap in gaps))

    gateways = Gateways(["http://first"], None, None, 10)
    gateways.http_for_stream = lambda: httpx.Client(transport=httpx.MockTransport(serve))
    assert [answer.end.timestamp() for answer in Subscription(gateways, ["q"], None, 4, 1)] == [4, 5, 3, 6]
