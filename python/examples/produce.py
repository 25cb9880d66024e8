"""Publishes made-up readings to the Kafka topic "readings", for the city in docs/tutorial.md. It needs: pip install kafka-python"""

import json
import random
import time

from kafka import KafkaProducer

producer = KafkaProducer(bootstrap_servers="localhost:9092", value_serializer=lambda reading: json.dumps(reading).encode())
print("Publishing 200 readings a second. Ctrl-C stops it.")
while True:
    for n in range(200):
        producer.send("readings", {
            "vehicle": f"vehicle-{n}", "time_ms": int(time.time() * 1000), "lon": random.uniform(5.06, 5.16), "lat": 52.09,
            "speed_mps": random.uniform(2, 14), "heading_deg": 90 if n % 2 else 270, "class": "bus" if n < 10 else "car",
        })
    time.sleep(1 - time.time() % 1)
