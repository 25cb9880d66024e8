"""Prints two weeks of made-up readings as CSV. A week ago, the limit on the high street fell from 50 to 30 km/h."""

import datetime
import random

random.seed(1)
today = datetime.datetime.combine(datetime.date.today(), datetime.time())
start, change, end = (int((today - datetime.timedelta(days)).timestamp()) for days in (14, 7, 0))
print("vehicle,t_ms,lon,lat,speed_mps,heading_deg,class")
for minute in range(start, end, 60):
    at = datetime.datetime.fromtimestamp(minute)
    rush = at.weekday() < 5 and 7 <= at.hour < 10
    usual = 13 if minute < change else 9.5
    for n in range(20 if 6 <= at.hour < 22 else 4):
        kind, heading = random.choice(["bus", "car", "car", "car"]), random.choice([0, 180])
        lat = random.choice([52.06, 52.07, 52.08]) + random.uniform(0.0005, 0.0095)
        jammed = rush and 52.07 < lat < 52.08
        speed = max(0, random.gauss(usual * (0.4 if jammed else 1) * (0.8 if kind == "bus" else 1), 2))
        print(f"{kind}-{n},{minute * 1000 + 2500 * n},5.1,{lat:.6f},{speed:.2f},{heading},{kind}")
