"""The public API without a client library: HTTP, server-sent events and the binary stream.

Nothing here but `insist` retries, and nothing reorders or drops a repeat, so the record shows what the cluster really did.
"""

import http.client
import json
import socket
import ssl
import struct
import time
from dataclasses import dataclass, field
from random import Random
from urllib.parse import urlsplit

BROKEN = (OSError, http.client.HTTPException)
VERDICTS = ["saved", "late", "early", "invalid", "unknown", "expired", "shed"]
CLASSES = ["other", "car", "truck", "bus", "tram", "motorcycle", "bicycle"]
HEADINGS = [None, 0, 359, 44, 45, 46, 314, 315, 180, 90, 271]


def now_ms():
    return int(time.time() * 1000)


@dataclass
class Reply:
    status: int  # 0 when there was no reply
    body: object = None
    headers: dict = field(default_factory=dict)


@dataclass
class Cluster:
    """Where a cluster is, and how to speak to it."""

    gateways: list
    stations: list
    token: str = ""
    tls: ssl.SSLContext = None
    mqtt: dict = field(default_factory=dict)  # from a station's URL to its host:port for MQTT
    all_stopped: bool = False  # while no node runs, nobody can reply, so insist does not count its attempts

    @classmethod
    def from_manifest(cls, manifest):
        stations = [node for node in manifest["nodes"] if node["role"] == "station"]
        tls = ssl.create_default_context(cafile=manifest["ca"]) if "ca" in manifest else None
        return cls(manifest["api"], [node["http"] for node in stations], manifest.get("token", ""), tls,
                   {node["http"]: node["mqtt"] for node in stations if "mqtt" in node})

    def connect(self, address, timeout):
        host, _, port = address.rpartition(":")
        link = socket.create_connection((host, int(port)), timeout)
        return self.tls.wrap_socket(link, server_hostname=host) if self.tls else link

    def open(self, method, url, body=None, headers=None, timeout=5):
        parts = urlsplit(url)
        headers = {"Connection": "close", **(headers or {})}
        if self.token:
            headers.setdefault("Authorization", "Bearer " + self.token)
        if body is not None:
            headers.setdefault("Content-Type", "application/json")
            body = body if isinstance(body, bytes) else json.dumps(body).encode()
        connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
        connection.sock = self.connect(parts.netloc, timeout)
        connection.request(method, parts.path + ("?" + parts.query if parts.query else ""), body, headers)
        return connection.getresponse()

    def call(self, method, url, body=None, headers=None, timeout=5):
        try:
            with self.open(method, url, body, headers, timeout) as response:
                text = response.read().decode(errors="replace")
        except BROKEN as error:
            return Reply(0, repr(error))
        headers = {name.lower(): value for name, value in response.getheaders()}
        is_json = text and "json" in headers.get("content-type", "")
        return Reply(response.status, json.loads(text) if is_json else text, headers)

    def insist(self, random, method, path, body=None):
        """Repeats a request at any gateway until there is a definite reply. Returns that, and the number of attempts."""
        attempt, left = 0, 199
        while left:
            attempt += 1
            reply = self.call(method, random.choice(self.gateways) + path, body, timeout=8)
            if reply.status not in (0, 503):
                return reply, attempt
            left -= not self.all_stopped
            time.sleep(0.4)
        return reply, attempt

    def groups(self, random: Random) -> list[dict]:
        """Only the leader knows them, and a gateway that has no reply from it gives a status without."""
        for _ in range(20):
            status, _ = self.insist(random, "GET", "/v1/status")
            if status.body["leader"]:
                return status.body["groups"]
            time.sleep(0.4)
        raise TimeoutError("no status names a leader")

    def edit(self, random: Random, delete: list[str], put: dict[str, dict]) -> Reply:
        """Deletes and registers queries in bulk, and repeats that until there is a definite reply for each."""
        body = {"delete": delete, "put": [{"id": name, **query} for name, query in put.items()]}
        while True:
            reply, _ = self.insist(random, "PATCH", "/v1/queries", body)
            if reply.status != 200 or all(refusal["status"] != 503 for refusal in reply.body["refused"]):
                return reply
            time.sleep(0.4)

    def post_readings(self, station, readings, timeout):
        """Sends readings as JSON, and returns a verdict for each."""
        reply = self.call("POST", station + "/v1/readings", {"readings": [as_json(r) for r in readings]}, timeout=timeout)
        if reply.status in (0, 503):
            return ["unknown"] * len(readings)
        if reply.status != 200 or reply.body["saved"] + len(reply.body["others"]) != len(readings):
            return [f"malformed reply {reply.status}"] * len(readings)
        others = {other["index"]: other["status"] for other in reply.body["others"]}
        return [others.get(index, "saved") for index in range(len(readings))]

    def stream_readings(self, station, readings, timeout):
        """The same, as one binary batch."""
        parts = urlsplit(station)
        version = 1 if all(attributes(reading) == (None, "other") for reading in readings) else 2
        greeting = (f"GET /v1/readings/stream HTTP/1.1\r\nHost: {parts.netloc}\r\nConnection: Upgrade\r\n"
                    f"Upgrade: gridline-readings/{version}\r\nAuthorization: Bearer {self.token}\r\n\r\n")
        batch = struct.pack("<II", 7, len(readings)) + b"".join(as_bytes(reading, version) for reading in readings)
        try:
            with self.connect(parts.netloc, timeout) as link, link.makefile("rb") as incoming:
                link.sendall(greeting.encode())
                if b" 101 " not in incoming.readline():
                    return ["unknown"] * len(readings)
                http.client.parse_headers(incoming)
                link.sendall(batch)
                _, rows = struct.unpack("<II", incoming.read(8))
                verdicts = ["saved"] * len(readings)
                for _ in range(rows):
                    first, count, code = struct.unpack("<HHB", incoming.read(5))
                    verdicts[first:first + count] = [VERDICTS[code]] * count
                return verdicts
        except (OSError, struct.error):
            return ["unknown"] * len(readings)


class Altered(tuple):
    """A copy of a saved reading that is sent with another heading and class, which must be ignored."""


def attributes(reading):
    """The heading and the class follow from the vehicle, so the record need not hold them."""
    number = reading[0] + isinstance(reading, Altered)
    return HEADINGS[number % len(HEADINGS)], CLASSES[number % len(CLASSES)]


def as_bytes(reading, version):
    heading, kind = attributes(reading)
    more = struct.pack("<HB", 65535 if heading is None else heading, CLASSES.index(kind))
    return struct.pack("<QqiiH", *reading) + (more if version > 1 else b"")


def as_json(reading):
    """Writes a reading with more digits than are saved, so that the station has to round to nearest."""
    vehicle, time_ms, lon, lat, speed = reading
    excess = (vehicle % 9 - 4) / 10
    heading, kind = attributes(reading)
    return {"vehicle": str(vehicle), "time_ms": time_ms, "lon": (lon + excess) / 1e7, "lat": (lat - excess) / 1e7,
            "speed_mps": (speed + (excess if 0 < speed < 16380 else 0)) / 100,
            "heading_deg": heading if heading is None else (heading + (excess or -0.5)) % 360,
            "class": None if kind == "other" and vehicle % 2 else kind}


def events(response):
    """Yields the id and the data of each whole event. One that the end of the stream cuts short does not count."""
    last_id, data = None, []
    for raw in response:
        if not raw.endswith(b"\n"):
            return
        line = raw.decode().rstrip("\r\n")
        name, _, value = line.partition(":")
        if name == "id":
            last_id = value.removeprefix(" ")
        elif name == "data":
            data.append(value)
        elif not line and data:
            yield last_id, json.loads("\n".join(data))
            data = []
        elif line.startswith(":"):
            yield last_id, None


def closed_windows(query: dict, answer: dict, at: int, deleted: int | None) -> list[tuple[int, bool]]:
    """The ends of the windows in a query's last gap, each with whether it could still be waiting when the client sent the deletion.

    Any other event has none, and neither has such a gap unless the client had asked for the deletion by then.
    """
    if deleted is None or at < deleted or answer["status"] != "gap" or not answer["reason"].startswith("the query was deleted"):
        return []
    waits_ms = query.get("grace_ms", 500) + query.get("patience_s", 5) * 1000 + 2000
    return [(end, deleted <= end + waits_ms) for end in range(answer["first_end_ms"], answer["end_ms"] + 1, query["refresh_s"] * 1000)]
