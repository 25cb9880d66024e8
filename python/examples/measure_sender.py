"""Offers a running cluster readings at a fixed rate, and prints what became of them and what they cost this process.

    python measure_sender.py --rate 30000                # one call of submit for each
    python measure_sender.py --rate 500000 --frames      # twenty DataFrames a second
"""

import argparse
import time
from collections import Counter

import numpy as np
import pandas as pd

import gridline

TICKS = 20

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--rate", type=int, required=True)
parser.add_argument("--seconds", type=int, default=10)
parser.add_argument("--frames", action="store_true")
options = parser.parse_args()

city, random, size = gridline.connect(), np.random.default_rng(), options.rate // TICKS
west, south, east, north = city.request("GET", "/v1/city")["bbox"]
fleets = [pd.DataFrame({
    "vehicle": [f"car-{tick}-{i}" for i in range(size)], "speed_mps": random.uniform(0, 30, size).round(2),
    "lon": (west + (east - west) * random.beta(2, 8, size)).round(7), "lat": (south + (north - south) * random.beta(8, 4, size)).round(7),
}) for tick in range(TICKS)]
rows = [] if options.frames else [fleet.to_dict("records") for fleet in fleets]
counts: Counter[str] = Counter()
began, cpu = time.monotonic(), time.process_time()
with city.sender() as sender:
    for tick in range(TICKS * options.seconds):
        time.sleep(max(0, began + tick / TICKS - time.monotonic()))
        now = int(time.time() * 1000)
        for readings in [fleets[tick % TICKS].assign(time_ms=now)] if options.frames else ([row | {"time_ms": now}] for row in rows[tick % TICKS]):
            sender.submit(readings).add_done_callback(lambda done: counts.update(done.result().statuses))
    offered_s = time.monotonic() - began
cost = (time.process_time() - cpu) / counts.total() * 1e6
print(f"{dict(counts)}, offered in {offered_s:.1f} s and settled after {time.monotonic() - began:.1f} s, at {cost:.1f} µs each")
