"""Reads the stream of Arrow columns, and gives each row the shape of an event's answer, as docs/reference/formats.md describes it. It needs pyarrow."""

from collections.abc import Iterator
from typing import BinaryIO

from pyarrow import ArrowInvalid, ipc


def as_answer(row: dict) -> dict:
    answer = {name: value for name, value in row.items() if value is not None and value != []}
    if "mean_mmps" in answer:
        answer["mean_mps"] = answer.pop("mean_mmps") / 1000
    for entry in answer.get("values", []) + answer.get("above", []):
        for name in "speed", "low", "high":
            if f"{name}_cmps" in entry:
                entry[f"{name}_mps"] = entry.pop(f"{name}_cmps") / 100
    for entry in answer.get("above", ()):
        error = answer["error"] if 0 < entry["share"] < 1 else 0
        entry["low"], entry["high"] = entry["share"] - error, entry["share"] + error
    return answer


def rows(response: BinaryIO) -> Iterator[tuple[str, dict | None]]:
    """Yields each answer with its batch's id, as wire.events does. A batch that the end of the stream cuts short does not count."""
    try:
        for batch, metadata in ipc.open_stream(response).iter_batches_with_custom_metadata():
            for row in batch.to_pylist() or [None]:
                yield metadata[b"id"].decode(), row and as_answer(row)
    except ArrowInvalid:
        if response.read(1):
            raise
