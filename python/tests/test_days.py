"""Steps of whole days follow the clocks."""

import json

import httpx
import pandas as pd
import pytest

import gridline


def reply(request: httpx.Request) -> httpx.Response:
    """Answers each step with a count of its hours."""
    body = json.loads(request.content)
    step_ms = 1000 * body["step_s"]
    assert (body["to_ms"] - body["from_ms"]) % step_ms == 0
    common = {"status": "empty", "count": step_ms // 3_600_000, "area": {"digest": "", "bbox": [0, 0, 1, 1]}, "epsilon": 0, "generation": 1}
    starts = range(body["from_ms"], body["to_ms"], step_ms)
    return httpx.Response(200, json={"answers": [{**common, "query": q, "start_ms": ms, "end_ms": ms + step_ms} for q in body.get("queries", [""]) for ms in starts]})


@pytest.mark.parametrize("tz, first, hours", [
    ("Europe/Berlin", "2020-10-24", 25), ("Europe/Berlin", "2020-03-28", 23), ("America/Havana", "2020-03-07", 23), ("America/Havana", "2020-10-31", 25),
])
def test_each_day_has_its_own_hours(tz: str, first: str, hours: int) -> None:
    city = gridline.connect("http://gateway")
    city._gateways.http = httpx.Client(transport=httpx.MockTransport(reply))
    end, days = pd.Timestamp(first) + pd.Timedelta(days=4), [24, hours, 24, 24]
    table = city.history(["a", "b"], first, end, step="1D", tz=tz)
    assert table[["query", "count"]].values.tolist() == [[q, n] for q in "ab" for n in days]
    assert city.history("a", first, step="1D", tz=tz)["count"].head(4).tolist() == days
    assert city.ask_period((0, 0, 1, 1), first, end, step="1D", tz=tz)["count"].tolist() == days
