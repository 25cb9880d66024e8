"""As much of MQTT 3.1.1 and 5 as it takes to publish readings and learn their fate."""

import json
import struct

from wire import as_json

V3, V5 = 4, 5
CONNECT, CONNACK, PUBLISH, PUBACK, SUBSCRIBE = 1, 2, 3, 4, 8
READINGS_PER_MESSAGE = 500


def text(words):
    return struct.pack(">H", len(words)) + words.encode()


def packet(kind, flags, body):
    head, size = [kind << 4 | flags], len(body)
    while size > 127:
        head.append(size & 127 | 128)
        size >>= 7
    return bytes(head + [size]) + body


def take(incoming, size):
    if len(data := incoming.read(size)) < size:
        raise ConnectionError("the station hung up")
    return data


def receive(incoming):
    kind, size = take(incoming, 1)[0] >> 4, 0
    for shift in (0, 7, 14, 21):
        digit = take(incoming, 1)[0]
        size |= (digit & 127) << shift
        if digit < 128:
            break
    return kind, take(incoming, size)


def statuses_of(refusal: dict, count: int) -> list[str]:
    """A message that was not read has `error`, and none of its readings is saved. One `shed` then stands for them all."""
    others = {other["index"]: other["status"] for other in refusal["others"]}
    if "error" in refusal:
        statuses = ["shed" if others == {0: "shed"} else "a good message that could not be read"] * count
    else:
        statuses = [others.get(index, "saved") for index in range(count)]
    return statuses if statuses.count("saved") == refusal["saved"] < count else ["a refusal at odds with its count"] * count


def publish(cluster, version, station, readings, timeout):
    """Returns a verdict for each reading. An acknowledgement that says success counts as saved, and no refusal may come with it."""
    properties = b"\0" if version == V5 else b""
    messages = {number: range(first, min(first + READINGS_PER_MESSAGE, len(readings)))
                for number, first in enumerate(range(0, len(readings), READINGS_PER_MESSAGE), 2)}
    verdicts, refused = ["unknown"] * len(readings), set()
    try:
        with cluster.connect(cluster.mqtt[station], timeout) as link, link.makefile("rb") as incoming:
            login = text("") + text("review") + text(cluster.token)
            link.sendall(packet(CONNECT, 0, text("MQTT") + bytes([version, 0xC2, 0, 60]) + properties + login))
            if receive(incoming)[1][1] != 0:
                return verdicts
            link.sendall(packet(SUBSCRIBE, 2, b"\0\1" + properties + text("gridline/refusals") + b"\0"))
            receive(incoming)
            for number, places in messages.items():
                payload = json.dumps({"readings": [as_json(readings[place]) for place in places]}).encode()
                link.sendall(packet(PUBLISH, 2, text("gridline/readings") + struct.pack(">H", number) + properties + payload))
            while messages:
                kind, body = receive(incoming)
                if kind == PUBLISH:
                    refusal = json.loads(body[len(text("gridline/refusals") + properties):])
                    places = messages[refusal["packet_id"]]
                    refused.add(refusal["packet_id"])
                    verdicts[places.start:places.stop] = statuses_of(refusal, len(places))  # in 3.1.1 no acknowledgement follows
                elif kind == PUBACK:
                    number, is_success = int.from_bytes(body[:2]), body[2:3] in (b"", b"\0")
                    places = messages.pop(number)
                    if is_success == (number in refused):
                        verdicts[places.start:places.stop] = ["a reason code at odds with the refusal"] * len(places)
                    elif is_success:
                        verdicts[places.start:places.stop] = ["saved"] * len(places)
    except OSError:
        pass
    return verdicts
