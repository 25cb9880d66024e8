"""Answers the referee's standing queries with ClickHouse, in this process (chdb).

Python only moves bytes. It gathers each second's batches into a file in memory, in ClickHouse's
Native format. When the second is sealed it runs some statements, each for all queries at once,
and sends on what the last one returns.
"""

import os
import queue
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from chdb.session import Session

COLUMNS = [("vehicle", "UInt64", 8), ("time", "Int64", 8), ("x", "Int32", 4), ("y", "Int32", 4), ("speed", "UInt16", 2)]
HERE = Path(__file__).parent
PEER_DIR = Path(os.environ["PEER_DIR"])


def statements(name):
    return [s for s in (HERE / f"{name}.sql").read_text().split(";\n") if s.strip()]


def connect(variable):
    connection = socket.create_connection(("127.0.0.1", int(os.environ[variable])))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def native_block(count, body):
    """Returns the pieces of a Native block with a batch's positions and speeds."""
    pieces, at = [varint(3), varint(count)], 0
    for name, kind, size in COLUMNS:
        if name in ("x", "y", "speed"):
            pieces += [varint(len(name)), name.encode(), varint(len(kind)), kind.encode(), body[at : at + size * count]]
        at += size * count
    return pieces


def receive(feed, sealed):
    """Puts (second, file) on the queue as each is sealed, and None when the feed ends."""
    files = {}
    while len(header := feed.recv(8, socket.MSG_WAITALL)) == 8:
        second, count = struct.unpack("<II", header)
        if second not in files:
            files[second] = os.memfd_create("readings")
        if count == 0:
            sealed.put((second, files.pop(second)))
        else:
            body = feed.recv(count * sum(size for _, _, size in COLUMNS), socket.MSG_WAITALL)
            os.writev(files[second], native_block(count, memoryview(body)))
    sealed.put(None)


def settings():
    """Returns what the statements need to know of the run."""
    values = dict(line.split("=") for line in (PEER_DIR / "city.properties").read_text().split())
    windows = [int(line.split("\t")[1]) for line in (PEER_DIR / "queries.tsv").read_text().splitlines()]
    short = sum(window <= 60 for window in windows)
    return values | {
        "dir": PEER_DIR,
        "speeds": -(-int(values["speeds"]) // 64) * 64,
        "threads": os.environ.get("THREADS", 16),
        "block": os.environ.get("BLOCK", 16),
        "short_rows": 62 * short + 1,
        "long_rows": (max(windows) + 2) * (len(windows) - short) + 1,
    }


def main():
    values, session = settings(), Session()
    for statement in statements("setup"):
        session.query(statement.format(**values))

    each_second = statements("second")
    answers, sealed = connect("PEER_ANSWERS"), queue.Queue(maxsize=30)
    threading.Thread(target=receive, args=(connect("PEER_READINGS"), sealed), daemon=True).start()
    for second, file in iter(sealed.get, None):
        values.update(second=second, now=second % 2, before=1 - second % 2, file=f"/proc/self/fd/{file}")
        timings = []
        for statement in each_second:
            cpu, wall = time.process_time(), time.monotonic()
            answers.sendall(session.query(statement.format(**values), "RowBinary").bytes())
            timings.append(f"{time.process_time() - cpu:.2f}/{time.monotonic() - wall:.2f}")
        os.close(file)
        if os.environ.get("TIMINGS"):
            print(*timings, file=sys.stderr)


if __name__ == "__main__":
    main()
