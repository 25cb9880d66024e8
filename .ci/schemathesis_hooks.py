"""Random coordinates are never a polygon, and a request that is refused for its area says nothing about its other fields."""

import schemathesis

RING = [[-180, -90], [180, -90], [0, 90], [-180, -90]]
SHAPES = {"Polygon": [RING], "MultiPolygon": [[RING]], "LineString": [[-3.2, 53.2], [-2.9, 53.4]]}


def mend(value):
    if isinstance(value, dict):
        if "coordinates" in value and str(value.get("type")) in SHAPES:
            value["coordinates"] = SHAPES[value["type"]]
        value = list(value.values())
    if isinstance(value, list):
        for part in value:
            mend(part)


@schemathesis.hook
def before_call(context, case, kwargs):
    # Some are left as they were made.
    if len(repr(case.body)) % 4:
        mend(case.body)
    if isinstance(case.body, dict) and isinstance(case.body.get("query"), str) and 0 < len(case.body["query"]) <= 200:
        case.body["query"] = "known"


@schemathesis.hook
def after_call(context, case, response):
    # The script excuses a removed node's stop only if the node is listed here.
    if case.path == "/v1/nodes/{name}/removal" and response.request.method == "PUT" and response.status_code < 300:
        with open("removed.txt", "a") as removed:
            print(case.path_parameters["name"], file=removed)
