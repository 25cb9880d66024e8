"""Senders that never wait: each posts again the moment that it has a reply, whatever that says."""

import json
import threading
import time
from contextlib import contextmanager

from wire import BROKEN, as_json, now_ms

BATCH = 4000


class Flood:
    """All its threads post copies of one batch, which is made anew twice a second. So the record stays small, and the copies must count once."""

    def __init__(self, senders):
        self.senders, self.ending, self.posts = senders, threading.Event(), 0
        self.renew()

    def renew(self):
        senders, now = self.senders, now_ms()
        readings = senders.make(BATCH, senders.town.places, lambda: now + 100)
        senders.record.write("readings", sent=now, station="any", way="flood", readings=readings, verdicts=["unknown"] * BATCH)
        self.body = json.dumps({"readings": [as_json(reading) for reading in readings]}).encode()
        senders.send(readings)

    def post(self, station):
        while not self.ending.is_set():
            try:
                with self.senders.cluster.open("POST", station + "/v1/readings", self.body) as response:
                    response.read()
                self.posts += 1
            except BROKEN:
                pass

    def keep_renewing(self):
        while not self.ending.wait(0.5):
            self.renew()

    @contextmanager
    def running(self, threads):
        stations, began = self.senders.cluster.stations, time.monotonic()
        workers = [threading.Thread(target=self.post, args=(stations[n % len(stations)],)) for n in range(threads)]
        workers.append(threading.Thread(target=self.senders.record.guard(self.keep_renewing)))
        for worker in workers:
            worker.start()
        try:
            yield
        finally:
            self.ending.set()
            for worker in workers:
                worker.join()
        print(f"the flood posted {self.posts * BATCH / (time.monotonic() - began):,.0f} readings a second", flush=True)
