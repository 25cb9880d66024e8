#!/usr/bin/env python3
"""Shows that the checker can fail: spoils a good record in one small way at a time, and expects the right promise to break."""

import copy
import sys
from collections.abc import Callable

from check import Check, read


def edit(lines, wanted, change):
    """Returns the record with one line changed, from the middle of those wanted. `change` may return lines to go in its place."""
    places = [place for place, line in enumerate(lines) if wanted(line)]
    place = places[len(places) // 2]
    line = copy.deepcopy(lines[place])
    replacement = change(line)
    return lines[:place] + ([line] if replacement is None else replacement) + lines[place + 1:]


def census(line):
    return line.get("subscriber") == "steady-0" and line["kind"] == "answer" and line["answer"]["query"] == "census" and line["answer"]["status"] == "ok"


def whole_history(line):
    return line["kind"] == "history" and "/census/" in line["url"] and line["status"] == 200 and len(line["reply"]["answers"]) > 20


def kind(name):
    return lambda line: line["kind"] == name


def shift(place, key, by):
    place[key] += by


def saved_batch(line):
    return line["kind"] == "readings" and line["verdicts"][0] == "saved"


def firing(line):
    return of_query("census")(line) and line["notice"]["status"] == "firing" and line["notice"]["labels"]["alertname"] == "GridlineSpeed"


def of_query(name: str) -> Callable[[dict], bool]:
    return lambda line: line["kind"] == "notice" and line["notice"]["labels"]["query"] == name


def one_more_reading(verdict):
    def change(line):
        line["readings"].append([0, *line["readings"][0][1:]])
        line["verdicts"].append(verdict)
    return change


def swap(lines):
    first, second = [place for place, line in enumerate(lines) if census(line)][3:5]
    swapped = list(lines)
    swapped[first], swapped[second] = lines[second], lines[first]
    return swapped


def repeat_on_resuming(line):
    return [line, {"kind": "connect", "subscriber": line["subscriber"], "status": 200}, line]


def spoilings(lines):
    end = next(line["at"] for line in lines if line["kind"] == "end")
    yield "R1", "a saved reading is later called late", edit(lines, saved_batch, lambda line: [line, line | {"verdicts": ["late"]}])
    yield "R2", "a reading is never settled", edit(lines, saved_batch, one_more_reading("unknown"))
    yield "R3", "a good reading is called invalid", edit(lines, saved_batch, one_more_reading("invalid"))
    yield "A1", "one saved reading is not counted", edit(lines, saved_batch, one_more_reading("saved"))
    yield "A1", "one reading is counted twice", edit(lines, census, lambda line: shift(line["answer"], "count", 1))
    yield "A2", "an exact minimum is 0.01 m/s off", edit(lines, census, lambda line: shift(line["answer"]["values"][0], "speed_mps", 0.01))
    yield "A2", "the stated error is above epsilon", edit(lines, census, lambda line: shift(line["answer"], "error", 1e-12))
    yield "A3", "a band is 0.01 m/s short", edit(lines, census, lambda line: shift(line["answer"]["values"][-1], "high_mps", -0.01))
    yield "A4", "a window is a second too long", edit(lines, census, lambda line: shift(line["answer"], "start_ms", -1000))
    yield "A5", "an incomplete has a number", edit(lines, census, lambda line: line["answer"].update(status="incomplete", covered=0.5, missing=[1]))
    yield "A6", "the last count never comes", [line for line in lines if line.get("answer", {}).get("query") != "everything"]
    yield "O3", "readings are refused that nobody sent", edit(lines, census, lambda line: line["answer"].update(refused=10**9))
    yield "A7", "a mean is 0.002 m/s off", edit(lines, census, lambda line: shift(line["answer"], "mean_mps", 0.002))
    yield "A1", "a bin lacks a reading", edit(lines, whole_history, lambda line: shift(line["reply"]["answers"][2], "count", -1))
    yield "H1", "history skips a step", edit(lines, whole_history, lambda line: line["reply"]["answers"].__delitem__(2))
    yield "H2", "a bin never comes", edit(lines, whole_history, lambda line: line["reply"]["answers"][2].update(status="incomplete", covered=0))
    yield "S1", "a window is dropped", edit(lines, census, lambda line: [])
    yield "S1", "a window is repeated", edit(lines, census, lambda line: [line, line])
    yield "S1", "two windows change places", swap(lines)
    yield "S2", "resuming repeats a window", edit(lines, lambda line: line.get("subscriber") == "roaming-census-id" and "answer" in line, repeat_on_resuming)
    yield "S3", "a stream falls silent", [line for line in lines if line.get("subscriber") != "steady-0" or line["at"] < end - 5000]
    yield "Q1", "a query begins late", edit(lines, kind("put"), lambda line: shift(line["reply"], "first_end_ms", 21_000))
    yield "Q2", "a query is lost", edit(lines, kind("list"), lambda line: line["queries"].__delitem__("census"))
    yield "T1", "answers are 2 s slower", [line | {"at": line["at"] + 2000} if line["kind"] == "answer" else line for line in lines]
    yield "T2", "one fault costs every window", [
        line | {"answer": line["answer"] | {"status": "incomplete"}} if line["kind"] == "answer" else line for line in lines]
    yield "L1", "an alert fires without cause", edit(lines, firing, lambda line: line["notice"]["labels"].update(rule="never"))
    yield "L2", "no alert is sent", [line for line in lines if line["kind"] != "notice"]
    yield "L5", "an alert has two ids", edit(lines, firing, lambda line: [line, line | {"notice": line["notice"] | {"id": "another"}}])
    yield "L3", "a rule is lost", edit(lines, kind("rules"), lambda line: line["rules"].remove("never"))
    yield "L2", "a selector misses a later query", [line for line in lines if not of_query("watched-2")(line)]
    yield "L4", "apply leaves a query out", edit(lines, kind("applied"), lambda line: line["after"]["queries"].popitem() and None)
    yield "U1", "an entry of the log changes", edit(lines, kind("audit"), lambda line: shift(line["entries"][-1], "time_ms", 1))
    yield "U2", "a change has no entry", edit(lines, kind("rule"), lambda line: [line, line | {"rule": "unlogged"}])
    yield "K1", "a revoked token works", edit(lines, lambda line: line.get("due") == 401, lambda line: line.update(status=200))
    yield "X1", "the record is cut short", [line for line in lines if line["kind"] != "end"]


def main():
    if len(sys.argv) != 2:
        sys.exit("usage: tamper.py RECORD\n" + __doc__)
    lines = read(sys.argv[1])
    good = Check(lines).run()
    if good.broken:
        sys.exit(f"the record already breaks {sorted(good.broken)}")
    missed = 0
    for promise, what, spoiled in spoilings(lines):
        same_readings = [line for line in spoiled if line["kind"] == "readings"] == good.of["readings"]
        broken = Check(spoiled, good.truth if same_readings else None).run().broken
        missed += promise not in broken
        print(f"{'caught' if promise in broken else 'MISSED'}  {promise}  {what:40} breaks {' '.join(sorted(broken))}", flush=True)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
