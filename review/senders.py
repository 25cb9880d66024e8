"""Sends readings as a careless fleet would, and sends each again until its fate is known."""

import heapq
import itertools
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random

import mqtt
from wire import Altered, now_ms

RESEND_FOR_MS = 55_000  # a little under the resend horizon
LAST_TRY_MS = 500  # no pause goes on beyond this long before that
SEALED_WITHIN_MS = 3000  # of its start, a second has its answer


class Senders:
    def __init__(self, cluster, town, record, seed, rate):
        self.cluster, self.town, self.record, self.rate = cluster, town, record, rate
        self.random = Random(f"senders {seed}")
        self.vehicles = itertools.count(self.random.choice((1, 2**63, 2**64 - 10**9)))
        self.ways = [cluster.post_readings, cluster.stream_readings] * 2
        if cluster.mqtt:
            self.ways += [partial(mqtt.publish, cluster, version) for version in (mqtt.V3, mqtt.V5)]
        self.pool = ThreadPoolExecutor(300)
        self.lock = threading.Lock()
        self.resends = []  # a heap of (when, reading)
        self.unsettled = set()
        self.shed_seconds = set()  # the starts of those of which a reading was shed before its seal
        self.under_way = set()  # deliveries, which may yet leave readings unsettled
        self.fleet = [(next(self.vehicles), town.route(self.random)) for _ in range(300)]
        self.past = deque(maxlen=600)  # batches, of about the last 50 s

    def run(self, stopping):
        """Sends new readings until told to stop, and then only resends, until none is in doubt."""
        while not stopping.is_set() or self.in_doubt():
            pause = self.random.uniform(0.02, 0.14)
            time.sleep(pause)
            if not stopping.is_set():
                self.send_new(int(self.rate * pause))
            due = self.take_due()
            for first in range(0, len(due), 2000):
                self.send(due[first:first + 2000])
        self.pool.shutdown()

    def send_new(self, count):
        random, now = self.random, now_ms()
        second = now - now % 1000
        surging = now // 20_000 % 2 == 0
        ordinary = self.make(count, self.town.places, lambda: now - random.randint(0, 60))
        self.send(ordinary)
        self.send_fleet(count // 2, now)
        if random.random() < 0.1:
            self.send_the_past(now)
        self.send(random.sample(ordinary, count // 5) * 2)  # twice in one batch, and heard by a second station
        self.send([(v, t + 1, x, y, s) for v, t, x, y, s in ordinary[:3]] +  # alike, but not the same readings
                  [(v, t, *random.choice(self.town.places), s) for v, t, _, _, s in ordinary[3:6]])
        if surging:
            self.send(self.make(count * 2, self.town.crowd, lambda: now))
        at_the_grace = self.make(count // 10, self.town.places, lambda: second - random.choice((1, 1000, 500)))
        self.send(at_the_grace)
        self.send(at_the_grace)
        if random.random() < 0.3:
            ahead = self.make(count // 5, self.town.places, lambda: second + random.choice((1000, 1999, 3000, 5500, 8000)))
            self.send(ahead, timeout=9)

    def send_fleet(self, count, now):
        """The same vehicles report again and again, some several times in a second and out of order, as a dictionary of vehicles must allow."""
        random = self.random
        reports = {(vehicle, now - random.choice((0, 0, random.randint(0, 400))), *random.choice(route))
                   for vehicle, route in random.choices(self.fleet, k=count)}
        readings = [(*report, self.town.speed(Random(str(report)))) for report in reports]
        self.send(readings)
        self.past.append(readings)

    def send_the_past(self, now):
        """Resends many old seconds at once, which stations must read back from disk. Among them are near misses that were never sent."""
        batches = self.random.sample(self.past, min(len(self.past), 25))
        old = [reading for batch in batches for reading in batch if 3000 < now - reading[1] < RESEND_FOR_MS - 5000]
        self.send(old + [(vehicle ^ 1 << 40, *rest) for vehicle, *rest in old[::10]], timeout=6)

    def make(self, count, places, stamp):
        return [(next(self.vehicles), stamp(), *self.random.choice(places), self.town.speed(self.random)) for _ in range(count)]

    def send(self, readings, timeout=3):
        if not readings:
            return
        stations = self.cluster.stations
        station = self.random.choices(stations, [1 / (rank + 2) for rank in range(len(stations))])[0]
        way = self.random.choice(self.ways)
        delivery = self.pool.submit(self.record.guard(self.deliver), way, station, readings, timeout)
        if not all(isinstance(reading, Altered) for reading in readings):
            self.under_way.add(delivery)
            delivery.add_done_callback(self.under_way.discard)

    def deliver(self, way, station, readings, timeout):
        sent = now_ms()
        verdicts = way(station, readings, timeout)
        self.record.write("readings", sent=sent, station=station, way=getattr(way, "func", way).__name__, readings=readings, verdicts=verdicts)
        if isinstance(way, partial) and "unknown" in verdicts:
            # Over MQTT 3.1.1 one reading that is not saved ends the connection, and leaves all the others unknown. HTTP answers for each.
            doubtful = [r for r, verdict in zip(readings, verdicts) if verdict == "unknown"]
            with self.lock:
                self.unsettled.update(doubtful)
            self.deliver(self.cluster.post_readings, station, doubtful, timeout)
            readings, verdicts = [r for r, verdict in zip(readings, verdicts) if verdict != "unknown"], [v for v in verdicts if v != "unknown"]
        now = now_ms()
        with self.lock:
            for reading, verdict in zip(readings, verdicts):
                self.follow_up(reading, verdict, now)

    def follow_up(self, reading, verdict, now):
        if verdict == "shed" and now < (second := reading[1] // 1000 * 1000) + SEALED_WITHIN_MS:
            self.shed_seconds.add(second)
        if verdict in ("saved", "late"):
            self.unsettled.discard(reading)
            if self.random.random() < 0.05:  # a settled reading must get the same verdict later, from anyone
                heapq.heappush(self.resends, (now + self.random.choice((0, 400, 3000, 20_000, 45_000)), Altered(reading)))
        elif verdict != "early" or reading in self.unsettled:
            self.unsettled.add(reading)
            wait = min(3000, max(0, now - reading[1]) // 2)
            last_try = reading[1] + RESEND_FOR_MS - LAST_TRY_MS
            heapq.heappush(self.resends, (min(now + wait, last_try) if now < last_try else now + wait, reading))

    def take_due(self):
        now, due = now_ms(), []
        with self.lock:
            while self.resends and self.resends[0][0] <= now:
                due.append(heapq.heappop(self.resends)[1])
        return [reading for reading in due if now - reading[1] < RESEND_FOR_MS]

    def in_doubt(self):
        with self.lock:
            return bool(self.under_way) or any(now_ms() - reading[1] < RESEND_FOR_MS for reading in self.unsettled)
