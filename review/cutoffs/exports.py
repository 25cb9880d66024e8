"""Gets answers out by the commands: into Kafka, and as GeoParquet. They are then held to the same promises as any."""

import json
import struct
import subprocess
import time
from pathlib import Path
from random import Random

from cutoffs.machines import Machines
from cutoffs.readers import Readers
from cutoffs.record import BIN_MS, spawn
from pyarrow import parquet
from wire import now_ms

BROKER = "127.0.0.1:9092"
SETTINGS = f"""process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:9093
listeners=PLAINTEXT://{BROKER},CONTROLLER://127.0.0.1:9093
controller.listener.names=CONTROLLER
log.dirs=data
offsets.topic.replication.factor=1
"""


class KafkaExport:
    """Runs a broker from a folder of Kafka's jars, and an export that is killed every few seconds. It needs kafka-python and python-snappy."""

    def __init__(self, jars: Path, machines: Machines, readers: Readers, names: list[str]) -> None:
        from kafka.admin import KafkaAdminClient, NewTopic

        self.machines, self.readers, self.names = machines, readers, names
        folder, java = machines.folder / "kafka", ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", f"{jars.resolve()}/*"]
        folder.mkdir()
        (folder / "settings").write_text(SETTINGS)
        subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", "Z3JpZGxpbmUtcmV2aWV3cw", "-c", "settings"], cwd=folder, check=True, capture_output=True)
        with open(folder / "log", "w") as log:
            subprocess.Popen([*java, "kafka.Kafka", "settings"], cwd=folder, stdout=log, stderr=log)
        while not machines.api.call("GET", f"http://{BROKER}", timeout=1).body.startswith(("RemoteDisconnected", "ConnectionResetError")):
            time.sleep(1)
        KafkaAdminClient(bootstrap_servers=BROKER).create_topics([NewTopic("answers", 3, 1)])
        spawn(self.run)

    def run(self) -> None:
        random, after = Random(0), time.strftime("%FT%TZ", time.gmtime(self.readers.record.began // 1000 - 5))
        with open(self.machines.folder / "export.log", "w") as log:
            while True:
                export = subprocess.Popen([self.machines.program, "export", *self.names, "--topic", "answers", "--brokers", BROKER, "--after", after,
                                           "--api", ",".join(self.machines.api.gateways)], stdout=log, stderr=log)
                time.sleep(random.uniform(3, 15) // 1 + (0.56 - time.time()) % 1 - random.uniform(0, 0.06))  # while it writes a window
                export.kill()
                export.wait()

    def read(self) -> None:
        from kafka import KafkaConsumer, TopicPartition

        consumer, partitions = KafkaConsumer(bootstrap_servers=BROKER, auto_offset_reset="earliest"), [TopicPartition("answers", i) for i in range(3)]
        consumer.assign(partitions)
        ends, wrong = consumer.end_offsets(partitions), []
        while any(consumer.position(partition) < end for partition, end in ends.items()):
            for message in (message for some in consumer.poll(1000).values() for message in some):
                answer = json.loads(message.value)
                self.readers.heard.append(("kafka", now_ms(), answer))
                if message.key.decode() != answer["query"] + ("\t" + answer["segment"] if "segment" in answer else ""):
                    wrong.append(f"the key {message.key} for {answer}")
        missing = set(self.names) - {answer["query"] for source, _, answer in self.readers.heard if source == "kafka"}
        self.readers.record.demands.append(("X1", not wrong and not missing, now_ms(), f"{wrong[:1]}; no message of {missing}"))


def table_of(machines: Machines, readers: Readers, name: str, start: int, end: int) -> str:
    """Saves a network's history as GeoParquet, and returns how that differs from the API's answers and from the map."""
    file, times = machines.folder / f"{name}.parquet", [time.strftime("%FT%TZ", time.gmtime(at // 1000)) for at in (start, end)]
    done, said = machines.command("history", name, "--from", times[0], "--to", times[1], "--step", f"{BIN_MS // 1000}s", "--geometry", "-o", file)
    if not done:
        return said
    answers = {(answer["segment"], answer["end_ms"]): answer for answer in readers.ask_history(machines.api.gateways[0], name, start, end, BIN_MS)}
    lines = {segment: street.line[::-1 if back else 1] for roads in readers.record.maps.values() for street in roads.streets
             for back, segment in enumerate(street.segments())}
    table = parquet.read_table(file)
    geometry = json.loads(table.schema.metadata[b"geo"])["primary_column"]
    for row in table.to_pylist():
        answer = answers.pop((row["segment"], round(row["end"].timestamp() * 1000)), {})
        points = tuple((round(x * 1e7), round(y * 1e7)) for x, y in struct.iter_unpack("<dd", row[geometry][9:]))
        speeds = [(row["p85_kmh"], answer["values"][1]["speed_mps"]), (row["mean_kmh"], answer["mean_mps"])] if answer.get("values") else []
        if (row["status"], row["readings"] or 0, points) != (answer.get("status"), answer.get("count", 0), lines[row["segment"]]) \
                or any(abs(kmh - 3.6 * mps) > 0.051 for kmh, mps in speeds):
            return f"the row {row}, and the answer {answer}"
    return f"{len(answers)} answers have no row" if answers else ""
