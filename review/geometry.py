"""Areas in whole units of 1e-7 degrees. An area is a list of polygons, each a list of closed rings."""

import math


def edges(ring):
    return zip(ring, ring[1:])


def rings(area):
    return [ring for polygon in area for ring in polygon]


def bounds(area):
    xs, ys = zip(*(point for ring in rings(area) for point in ring))
    return min(xs), min(ys), max(xs), max(ys)


def contains(area, point):
    return any(polygon_contains(polygon, point) for polygon in area)


def polygon_contains(polygon, point):
    """Counts the edges to the east of the point. A point on any edge, a hole's too, is inside."""
    x, y = point
    inside = False
    for ring in polygon:
        for (ax, ay), (bx, by) in edges(ring):
            if (ay < y and by < y) or (ay > y and by > y):
                continue
            side = (bx - ax) * (y - ay) - (by - ay) * (x - ax)
            if side == 0 and min(ax, bx) <= x <= max(ax, bx):
                return True
            if (ay > y) != (by > y) and (side > 0) == (by > ay):
                inside = not inside
    return inside


def point_on_edge(random, a, b):
    """Picks one of the points with whole coordinates that lie exactly on an edge."""
    dx, dy = b[0] - a[0], b[1] - a[1]
    steps = math.gcd(dx, dy) or 1
    step = random.randint(0, steps)
    return a[0] + dx // steps * step, a[1] + dy // steps * step


def to_geojson(area):
    polygons = [[[[x / 1e7, y / 1e7] for x, y in ring] for ring in polygon] for polygon in area]
    if len(polygons) == 1:
        return {"type": "Polygon", "coordinates": polygons[0]}
    return {"type": "MultiPolygon", "coordinates": polygons}


def from_geojson(geometry):
    polygons = [geometry["coordinates"]] if geometry["type"] == "Polygon" else geometry["coordinates"]
    return [[[(round(x * 1e7), round(y * 1e7)) for x, y in ring] for ring in polygon] for polygon in polygons]
