#!/usr/bin/env python3
"""Holds a record against each promise of README.md, and prints a table. Exits with 1 if any is broken."""

import json
import math
import sys
from collections import Counter, defaultdict
from datetime import datetime
from fractions import Fraction
from functools import cached_property

import geometry
from town import BIN_S
from truth import Truth, Weighted
from wire import VERDICTS, closed_windows

PROMISES = {
    "R1": "no reading is both saved and late",
    "R2": "a resend within the horizon ends in saved or late",
    "R3": "every status is one that the API allows",
    "A1": "the count is exactly that of the saved readings",
    "A2": "rank error <= stated error <= epsilon",
    "A3": "the exact percentile lies in the band",
    "A4": "an answer states its window, area and bound",
    "A5": "incomplete has covered and missing, and no number",
    "A6": "in the end every saved reading can be counted again",
    "A7": "the mean and the share that stands are exact, and each share lies in its band",
    "H1": "history has an answer for each step",
    "H2": "a bin is there within 30 s, and none from before its query",
    "O1": "observed is 1 with no fault, and leaves out an outage",
    "O2": "observed is below 1 where readings were shed",
    "O3": "with no fault, no more are said to be refused than senders were told of",
    "S1": "every window comes once and in order",
    "S2": "resuming skips nothing, and repeats nothing of one query",
    "S3": "every window up to the end is delivered",
    "Q1": "a query is accepted, and begins within a refresh and 2 s",
    "Q2": "an acknowledged query stays, and a deleted one stays away",
    "T1": "with no fault, answers are whole and come within 2 s",
    "T2": "one lost node makes no window incomplete or a gap",
    "F1": "the city goes on by itself while nodes stay away",
    "F2": "a process whose name is taken stops",
    "F3": "every second is saved and answered through a lasting fault",
    "L1": "a speed alert fires and ends only if the readings say so",
    "L2": "a lasting breach is announced; one lost node is no alarm",
    "L3": "an acknowledged rule stays",
    "L4": "once apply has succeeded, the cluster agrees with the files",
    "L5": "alerts come in order, each with one id",
    "U1": "the audit log has no gap, and no entry changes",
    "U2": "every acknowledged change is in the audit log",
    "K1": "a token keeps just its rights, and a revoked one none",
    "X1": "the recorder itself ran to its end",
}
RECOVERY_MS = 8000  # after a fault has been undone, until times are normal again
HISTORY_MS = 30_000
NO_DATA_MS = 10_000  # until missing data is an alert
HAND_OVER_MS = 5000  # how far ahead the last window of a changed query may lie
NO_LEADER_MS = 15_000  # until the want of a leader is a notice


def first_end(answer):
    return answer["first_end_ms"] if answer["status"] == "gap" else answer["end_ms"]


def milliseconds(stamp):
    return round(datetime.fromisoformat(stamp).timestamp() * 1000)


def hundredths(mps):
    return round(mps * 100)


def least_observed(answer):
    """Senders are late on purpose. Their refusals can lower observed this far, and only a break in the service further."""
    refused, count = answer.get("refused", 0), answer["count"]
    return count / (count + refused) - 2e-6 if refused > count else 1


def may_end_an_alert(answer: dict) -> bool:
    """It goes by the figures and not by `doubt`, with which an answer could excuse itself."""
    if answer["status"] not in ("ok", "empty") or answer["observed"] < 0.9 or answer.get("silent_stations"):
        return False
    count, unjudged = answer["count"], [answer.get(field, 0) for field in ("without_heading", "without_class")]
    if count == 0:
        return not answer.get("refused") and not any(unjudged)
    return answer.get("refused_share", 0) <= 0.1 and 9 * sum(max(n, 0) for n in unjudged) <= count


def is_no_data(answer: dict) -> bool:
    """Whether a window that was answered in full is one that the API calls no_data, if it shows no breach."""
    if answer["status"] == "ok":
        return answer["observed"] < 0.5
    return answer["status"] == "empty" and bool(answer["observed"] < 0.9 or answer.get("refused") or answer.get("silent_stations"))


class Check:
    def __init__(self, lines, truth=None):
        self.lines, self.of = lines, defaultdict(list)
        for line in lines:
            self.of[line["kind"]].append(line)
        self.truth = truth or Truth(self.of["readings"])
        self.queries = {put["query"]: put for put in self.of["put"] if put["status"] in (200, 201)}
        self.deletions = {deletion["query"]: deletion for deletion in self.of["delete"]}
        self.checked, self.broken, self.notes = Counter(), defaultdict(list), Counter()
        self.costs = defaultdict(lambda: [0, 0])  # for each fault: windows that were not whole, and the worst delay

    def hold(self, promise, kept, *evidence):
        self.checked[promise] += 1
        if not kept:
            self.broken[promise].append(evidence)

    def run(self):
        self.hold("X1", self.of["end"] and not self.of["crash"], self.of["crash"][:1])
        for step in (self.readings, self.answers, self.histories, self.streams, self.registrations, self.timeliness, self.losses,
                     self.alerts, self.deliveries, self.files, self.audit, self.tokens):
            step()
        for line in self.of["unbroken"]:
            self.unbroken(line["what"], *line["span"])
        for line in self.of["overload"]:
            self.overload(*line["span"])
        for demand in self.of["demand"]:
            if demand.get("known_bug") and not demand["kept"]:
                self.notes[f"expected failures of {demand['promise']} for the open bug {demand['known_bug']}"] += 1
            else:
                self.hold(demand["promise"], demand["kept"], demand, *([] if demand["kept"] else self.first_whole_second(demand["at"] - demand["took"])))
        return self

    def first_whole_second(self, since: int) -> list[str]:
        """Tells a group that saved nothing from an answer that waited behind the patience of windows in doubt."""
        for line in self.of["answer"]:
            answer = line["answer"]
            if answer["query"] == "census" and answer["status"] == "ok" and answer["start_ms"] > since and answer["observed"] == 1:
                return [f"the first whole second began after {answer['start_ms'] - since} ms, and was answered after {line['at'] - since} ms"]
        return []

    def unbroken(self, what, start, end):
        answers = [line["answer"] for line in self.of["answer"] if line["answer"]["query"] == "census"]
        whole = {answer["start_ms"] for answer in answers if answer["status"] == "ok" and answer["observed"] >= least_observed(answer)}
        for second in range(start, end, 1000):
            self.hold("F3", second in whole, what, "after", (second - start) // 1000, "s")

    def overload(self, start, end):
        """A second of which a good part was shed, well inside its grace, must not look wholly observed."""
        shed = defaultdict(set)
        for batch in self.of["readings"]:
            for reading, verdict in zip(batch["readings"], batch["verdicts"]):
                if verdict == "shed" and start <= reading[1] < end and batch["at"] < reading[1] // 1000 * 1000 + 1000:
                    shed[reading[1] // 1000 * 1000].add(tuple(reading))
        self.hold("O2", shed, "nothing was shed")
        for line in self.of["answer"]:
            answer = line["answer"]
            if answer["query"] == "census" and answer["status"] == "ok" and len(shed[answer["start_ms"]]) > answer["count"] / 10:
                self.hold("O2", answer["observed"] < 1, len(shed[answer["start_ms"]]), "were shed", answer)

    def is_in_doubt(self, start, end):
        """Whether a span meets the seconds that only a station that never returned could have settled."""
        return any(fault["in_doubt"][0] <= end and start < fault["in_doubt"][1] for fault in self.of["fault"] if "in_doubt" in fault)

    def is_given_up(self, time_ms):
        """A reading cannot be looked up while its second is in doubt, or if an outage or a backlog outlasts its horizon."""
        return any(time_ms < line["before"] for line in self.of["given up"])

    def is_query_in_doubt(self, name, end):
        return self.is_in_doubt(end - self.queries[name]["body"]["window_s"] * 1000, end)

    def sent_old_during_faults(self):
        """The readings that were first sent over 20 s after their stamps, and whose last chance fell within a fault."""
        first, last = {}, {}
        for batch in self.of["readings"]:
            for reading in map(tuple, batch["readings"]):
                first.setdefault(reading, batch["sent"])
                last[reading] = batch
        return {reading for reading, sent in first.items() if sent > reading[1] + 20_000 and
                any(fault["from"] <= last[reading]["at"] and last[reading]["sent"] <= fault["at"] for fault in self.of["fault"])}

    def readings(self):
        unlucky = self.sent_old_during_faults()
        for reading, verdicts in self.truth.verdicts.items():
            self.hold("R1", not {"saved", "late"} <= verdicts, reading)
            # Being early settles nothing: the same reading may come again in time, and then fall in a second that is in doubt.
            in_doubt = verdicts - {"early", "shed"} == {"unknown"} and self.is_in_doubt(reading[1], reading[1])
            is_excused = in_doubt or verdicts <= {"unknown", "shed"} and reading in unlucky
            self.hold("R2", verdicts & {"saved", "late"} or verdicts == {"early"} or is_excused or self.is_given_up(reading[1]), reading, verdicts)
            self.notes["readings " + next((v for v in VERDICTS if v in verdicts), "other")] += 1
        for batch in self.of["readings"]:
            clocks_agree = not any(fault.get("skews") for fault in self.faults_during(batch["sent"], batch["at"]))
            for (_, time_ms, *_), verdict in zip(batch["readings"], batch["verdicts"]):
                allowed = {"saved": batch["at"] >= time_ms - time_ms % 1000 - 100, "unknown": True, "shed": True,
                           "late": batch["at"] >= time_ms - time_ms % 1000 + 1400,
                           "early": time_ms > batch["sent"] + 4900 or not clocks_agree,
                           "expired": time_ms < batch["at"] - 60_400 or not clocks_agree or self.is_given_up(time_ms)}
                self.hold("R3", allowed.get(verdict), verdict, time_ms, batch["sent"], batch["at"], batch["station"])

    def answers(self):
        distinct = defaultdict(dict)
        for line in self.of["answer"]:
            distinct[line["answer"]["query"], line["answer"]["end_ms"]][repr(line["answer"])] = line["answer"]
        for (name, _), answers in distinct.items():
            self.hold("Q2", name in self.queries, "an answer to a query that was never acknowledged", name)
            if name in self.queries:
                self.judge(self.queries[name]["body"], answers.values())
        for ask in self.of["ask"]:
            self.hold("A4", ask["answer"]["end_ms"] == ask["body"]["end_ms"], ask["answer"])
            self.judge(ask["body"], [ask["answer"]])
        totals = [line["answer"]["status"] for line in self.of["answer"] if line["answer"]["query"] == "everything"]
        totals += [total["status"] for total in self.of["total"]]
        self.hold("A6", totals and set(totals) == {"ok"}, totals)

    def judge(self, query, answers, noted=True):
        """Judges the answers that different subscribers got for one window."""
        window = None
        for answer in answers:
            status = answer["status"]
            self.notes["answers " + status] += noted
            if status == "gap":
                self.hold("A4", answer.get("reason") and answer["first_end_ms"] <= answer["end_ms"] and not answer.get("values"), answer)
                continue
            self.hold("A4", self.is_labelled(query, answer), answer)
            if status == "incomplete":
                has_number = answer.get("values") or answer.get("count")
                self.hold("A5", 0 <= answer.get("covered", -1) < 1 and answer.get("missing") and not has_number, answer)
                continue
            self.judge_observed(query, answer)
            window = window or self.truth.view(query)(answer["end_ms"] - query["window_s"] * 1000, answer["end_ms"])
            self.judge_numbers(query, answer, *window)

    @cached_property
    def refusable(self):
        """For each second, how many readings may have been refused for their time in it, with some slack."""
        counts = Counter()
        for batch in self.of["readings"]:
            refused = sum(verdict in ("late", "early", "expired", "unknown") for verdict in batch["verdicts"])
            counts.update(dict.fromkeys(range(batch["sent"] // 1000 - 1, batch["at"] // 1000 + 3), refused))
        return counts

    def judge_observed(self, query, answer):
        start, end, observed = answer["start_ms"], answer["end_ms"], answer.get("observed", -1)
        self.hold("O1", 0 <= observed <= 1, answer)
        if start > self.of["begin"][0]["at"] + 3000 and not self.faults_during(start, end + 1500):
            refused = answer.get("refused", 0)
            self.hold("O3", refused <= sum(self.refusable[second] for second in range(start // 1000, end // 1000)), answer)
            is_excused = observed < 1 and refused > answer.get("count", 0)
            self.notes["answers partly observed beside late readings"] += is_excused
            self.hold("O1", observed == 1 or is_excused, "no fault", answer)
        for outage in self.of["outage"]:
            lost_s = min(end, outage["at"] - 500) // 1000 - max(start, outage["from"] + 1000) // 1000
            if lost_s > 0 and outage["at"] - outage["from"] > 2100 and query["area"] == self.queries["census"]["body"]["area"]:
                self.hold("O1", observed <= 1 - lost_s / query["window_s"] + 1e-6, "an outage of", lost_s, answer)

    def is_labelled(self, query, answer):
        box = geometry.bounds(geometry.from_geojson(query["area"]))
        return (answer["status"] in ("ok", "empty", "incomplete", "withheld")
                and answer["end_ms"] - answer["start_ms"] == query["window_s"] * 1000
                and answer["end_ms"] % (query.get("refresh_s", 1) * 1000) == 0
                and answer["epsilon"] == query["epsilon"] and answer["area"]["digest"]
                and tuple(round(edge * 1e7) for edge in answer["area"]["bbox"]) == box)

    def judge_numbers(self, query, answer, speeds, doubtful):
        n, least = len(speeds), query.get("min_count", 0)
        if answer["status"] == "withheld":
            self.hold("A1", n < least and not answer.get("values") and not answer.get("count"), answer, n)
            return
        is_ok, weighted = answer["status"] == "ok", Weighted(speeds, query.get("weight"))
        self.hold("A1", n <= answer["count"] <= n + doubtful, answer, "saved", n)
        self.hold("A4", [value["quantile"] for value in answer.get("values", [])] == (query["quantiles"] if is_ok else []), answer)
        if answer["count"] != n:
            return
        self.hold("A1", is_ok == (weighted.total > 0) and (n >= least or n == 0), answer, "weight", weighted.total)
        self.hold("A7", answer.get("standing") == (None if query.get("min_speed_mps") else speeds.count(0) / max(n, 1)), answer, "stand", speeds.count(0))
        if is_ok and weighted.total:
            for value in answer["values"]:
                self.judge_value(query, answer, value, weighted)
            self.judge_mean_and_shares(query, answer, weighted)

    def judge_value(self, query, answer, value, weighted):
        q, speed = Fraction(str(value["quantile"])), hundredths(value["speed_mps"])
        error = max(0, weighted.below(speed) - q, q - weighted.upto(speed))
        self.hold("A2", error <= Fraction(answer["error"]) <= Fraction(query["epsilon"]), answer, float(error))
        exact = weighted.percentile(q)
        self.hold("A3", hundredths(value["low_mps"]) <= exact <= hundredths(value["high_mps"]), answer, "exact", exact)

    def judge_mean_and_shares(self, query, answer, weighted):
        mean = Fraction(weighted.moment, 100 * weighted.total)
        self.hold("A7", abs(Fraction(str(answer.get("mean_mps", -1))) - mean) <= Fraction(1, 2000), answer, "mean", float(mean))
        above = answer.get("above", [])
        self.hold("A7", [share["speed_mps"] for share in above] == query.get("thresholds_mps", []), answer)
        for share in above:
            true = float(1 - weighted.upto(hundredths(share["speed_mps"])))
            is_narrow = share["high"] - share["low"] <= 2 * query["epsilon"]
            self.hold("A7", share["low"] <= true <= share["high"] and share["low"] <= share["share"] <= share["high"] and is_narrow, answer, true)

    def histories(self):
        for line in self.of["history"]:
            self.hold("H1", line["status"] in (200, 0, 503), line["url"], line["status"], line["reply"])
            if line["status"] == 200:
                self.history(line, line["asked"], line["reply"]["answers"])

    def history(self, line, asked, answers):
        """A bin that is missing must be from before the query or after its deletion, be in doubt, or not be due yet."""
        step = asked.get("step_s", 0) * 1000 or asked["to_ms"] - asked["from_ms"]
        query = line["body"] | {"window_s": step // 1000, "refresh_s": BIN_S} | ({"quantiles": asked["quantile"]} if "quantile" in asked else {})
        self.hold("H1", [answer["start_ms"] for answer in answers] == list(range(asked["from_ms"], asked["to_ms"], step)), line["url"])
        for answer in answers:
            self.notes["history " + answer["status"]] += 1
            self.hold("A4", self.is_labelled(query, answer), answer)
            bins = range(answer["start_ms"], answer["end_ms"], BIN_S * 1000)
            possible = [start for start in bins if line["lived"][0] - 1000 < start]
            due = [start for start in bins if line["lived"][1] < start and self.is_due(start + BIN_S * 1000, line)]
            if answer["status"] == "incomplete":
                there = round(answer["covered"] * len(bins))
                self.hold("A5", there < len(bins) and not answer.get("values") and not answer.get("count"), answer)
                self.hold("H2", len(due) <= there <= len(possible), line["url"], "at", line["sent"], "due", len(due), answer)
            else:
                self.hold("H2", len(possible) == len(bins), "bins from before the query", line["lived"], answer)
                self.judge(query, [answer], noted=False)

    def is_due(self, end, line):
        """A bin has 30 s from its end, and again from the end of each fault of several nodes that begins meanwhile."""
        due = end + HISTORY_MS
        for fault in self.of["fault"]:
            if not fault["single"] and fault["from"] < due:
                due = max(due, fault["at"] + HISTORY_MS)
        return due <= min(line["sent"], line["lived"][2]) and not self.is_in_doubt(end - BIN_S * 1000, end)

    def streams(self):
        for subscription in self.of["subscribe"]:
            self.stream(subscription)

    def stream(self, subscription):
        """Follows one subscriber through all its connections."""
        who, named = subscription["subscriber"], subscription["queries"]
        step = {name: put["body"]["refresh_s"] * 1000 for name, put in self.queries.items() if not named or name in named}
        owed = {name: self.queries[name]["reply"]["first_end_ms"] for name in step}  # the next window that is new
        on_this_connection = {}
        for line in self.lines:
            if line.get("subscriber") != who:
                continue
            if line["kind"] == "connect":
                self.hold("Q2", line["status"] in (200, 503), "a subscription was refused", line)
                on_this_connection = {}
            elif line["kind"] == "answer":
                name, first, last = line["answer"]["query"], first_end(line["answer"]), line["answer"]["end_ms"]
                if name not in step:
                    self.hold("S1", False, "not asked for", line)
                    continue
                if name in on_this_connection:
                    self.hold("S1", first == on_this_connection[name] + step[name], "after", on_this_connection[name], line)
                else:
                    may_repeat = len(named) != 1 and first >= self.queries[name]["reply"]["first_end_ms"]
                    self.hold("S2", first == owed[name] or (may_repeat and first < owed[name]), "owed", owed[name], line)
                on_this_connection[name] = last
                owed[name] = max(owed[name], last + step[name])
        for end in self.of["end"]:
            for name in owed.keys() - self.deletions.keys():
                waited = self.queries[name]["body"].get("patience_s", 5) * 1000 * self.is_query_in_doubt(name, owed[name] - 20_000)
                self.hold("S3", owed[name] > end["at"] - 3000 - waited, who, name, "stopped before", owed[name])

    def registrations(self):
        for put in self.of["put"]:
            accepted = put["status"] in (200, 201)
            is_starved = any(fault["what"].startswith("starve") for fault in self.faults_during(put["sent"], put["at"]))
            self.hold("Q1", accepted or put["status"] == 429 and is_starved, put["query"], put["status"], put["reply"])
            if accepted:
                first, slack = put["reply"]["first_end_ms"], put["body"]["refresh_s"] * 1000 + 2000
                self.hold("Q1", put["sent"] - slack <= first <= put["at"] + slack, put["query"], first, put["sent"], put["at"])
        for listing in self.of["list"]:
            for name, put in self.queries.items():
                deletion = self.deletions.get(name)
                if put["at"] <= listing["sent"] and not (deletion and deletion["sent"] <= listing["at"]):
                    self.hold("Q2", listing["queries"].get(name) == put["reply"]["first_end_ms"], name, "is lost at", listing["at"])
                elif deletion and deletion["at"] <= listing["sent"]:
                    self.hold("Q2", name not in listing["queries"], name, "is back at", listing["at"])

    def faults_during(self, start, end):
        return [fault for fault in self.of["fault"] if fault["from"] <= end and start <= fault["at"] + RECOVERY_MS]

    def timeliness(self):
        """Only steady subscribers are timed, each window at the first of them to have it whole."""
        best, closed = {}, {}
        for line in self.of["answer"]:
            answer, name = line["answer"], line["answer"]["query"]
            if not line["subscriber"].startswith("steady") or name not in self.queries:
                continue
            deleted = self.deletions.get(name, {}).get("sent")
            if windows := closed_windows(self.queries[name]["body"], answer, line["at"], deleted):
                closed |= {(name, end): (not waiting, max(end, deleted)) for end, waiting in windows}
            else:
                key, arrival = (name, answer["end_ms"]), (answer["status"] in ("incomplete", "gap"), line["at"])
                best[key] = min(best.get(key, arrival), arrival)
        for (name, end), (lacking, at) in (closed | best).items():
            delay, faults = at - max(end, self.queries[name]["at"]), self.faults_during(end, at)
            if not faults and self.is_query_in_doubt(name, end - 20_000):  # it waits for its patience, behind others that do
                self.hold("T1", not lacking or self.is_query_in_doubt(name, end), name, end, "lacking, and not in doubt")
                continue
            if not faults:
                self.hold("T1", not lacking and (delay <= 2000 or name == "everything"), name, end, "delay", delay, "lacking", lacking)
                continue
            if all(fault["single"] for fault in faults):
                self.hold("T2", not lacking, name, end, [fault["what"] for fault in faults])
            blamed = max(faults, key=lambda fault: (fault["from"] <= end + 1500, fault["from"]))
            cost = self.costs[blamed["from"]]
            cost[:] = cost[0] + lacking, max(cost[1], delay)

    def losses(self) -> None:
        """A fault that names the groups which it puts in doubt excuses no other, once it is over."""
        for fault in self.of["fault"]:
            if fault.get("groups") is None:
                continue
            live = [line for line in self.of["answer"] if not self.faults_during(line["answer"]["end_ms"], line["answer"]["end_ms"] + 1500)]
            for line in live + self.of["ask"]:
                if line["answer"]["status"] == "incomplete" and line["at"] > fault["at"] + RECOVERY_MS:
                    self.hold("A6", set(line["answer"]["missing"]) <= set(fault["groups"]), "only these were lost:", fault["groups"], line["answer"])

    def alerts(self):
        rules = {(line["rule"], line["body"]["query"]): line["body"] for line in self.of["rule"]}
        for listing in self.of["rules"]:
            self.hold("L3", listing["rules"] == sorted({name for name, _ in rules}), listing)
        announced, resolved = defaultdict(set), defaultdict(dict)
        for line in self.of["notice"]:
            notice = line["notice"]
            name, start = (notice["labels"]["rule"], notice["labels"]["query"]), milliseconds(notice["startsAt"])
            if notice["labels"]["alertname"] == "GridlineNoLeader":  # A gateway that is cut off cannot tell that from a lost leader.
                self.hold("L2", all(self.faults_during(at, at + 2000) for at in range(start, start + NO_LEADER_MS, 1000)), notice)
            elif notice["labels"]["alertname"] == "GridlineMissed":
                own = [rule for (of, _), rule in rules.items() if of == name[0]]
                self.hold("L2", self.may_be_missed(own, start, int(notice["annotations"]["until_ms"]), line["at"]), notice)
            elif notice["labels"]["alertname"] == "GridlineNoData":
                is_stormy = any(not fault["single"] for fault in self.faults_during(start, start + NO_DATA_MS))
                self.hold("L2", is_stormy or self.has_only_refusals(name[1], start), notice)
            elif notice["status"] == "firing":
                held = range(start, start + rules[name]["hold_s"] * 1000 + 1, 1000)
                self.hold("L1", all(self.is_breached(rules[name], end) for end in held), notice)
                announced[name].add(start)
            else:
                self.hold("L1", not self.is_breached(rules[name], milliseconds(notice["endsAt"])), notice)
                resolved[name][start] = min(milliseconds(notice["endsAt"]), resolved[name].get(start, math.inf))
        for line in self.of["rule"]:
            name = line["rule"], line["body"]["query"]
            self.breaches(line["body"], line["at"] // 1000 * 1000 + 3000, {start: resolved[name].get(start, math.inf) for start in announced[name]})

    def deliveries(self) -> None:
        """A repeat of an id and status is dropped, as the manual tells a receiver to."""
        heard, last = set(), {}
        for notice in (line["notice"] for line in self.of["notice"] if line["notice"]["labels"]["alertname"] == "GridlineSpeed"):
            if (notice["id"], notice["status"]) in heard:
                continue
            heard.add((notice["id"], notice["status"]))
            name = notice["labels"]["rule"], notice["labels"]["query"]
            before, last[name] = last.get(name), notice
            if notice["status"] == "firing":
                in_order = not before or before["status"] == "resolved" and milliseconds(before["endsAt"]) <= milliseconds(notice["startsAt"])
            else:
                in_order = bool(before) and all(before[field] == notice[field] for field in ("id", "labels", "startsAt"))
            self.hold("L5", in_order, notice, "comes after", before)

    @cached_property
    def watched(self) -> dict[tuple[str, int], list[dict]]:
        """What subscribers got for each window of the queries that rules watch."""
        names, answers = {line["body"]["query"] for line in self.of["rule"]}, defaultdict(list)
        for answer in (line["answer"] for line in self.of["answer"] if line["answer"]["query"] in names):
            for end in range(first_end(answer), answer["end_ms"] + 1, 1000):
                answers[answer["query"], end].append(answer)
        return answers

    def has_only_refusals(self, query: str, start: int) -> bool:
        """Once the load has stopped, the last resends may be refused for so long that an alarm for missing data is due."""
        return start > self.of["stop"][0]["at"] and all(any(map(is_no_data, self.watched[query, end])) for end in range(start, start + NO_DATA_MS + 1, 1000))

    def may_be_missed(self, rules: list[dict], start: int, until: int, posted: int) -> bool:
        """Whether a notice may name that time. It has passed, and either several nodes failed in it, or it runs from an interrupted breach to a window without data."""
        if not start <= until <= posted + HAND_OVER_MS:
            return False
        if any(not fault["single"] for fault in self.faults_during(start, min(until, posted))):
            return True
        ends_without_data = any(is_no_data(answer) for rule in rules for answer in self.watched[rule["query"], until])
        return ends_without_data and any(self.interrupts_a_breach(rule, start) for rule in rules)

    def interrupts_a_breach(self, rule: dict, start: int) -> bool:
        """Whether a window lacked data just after one that was a breach, so that the hold time began again."""
        return rule["hold_s"] > 0 and self.is_breached(rule, start - 1000) and any(map(is_no_data, self.watched[rule["query"], start]))

    def is_breached(self, rule, end):
        """The rules watch an exact query of one second, so its band is the percentile itself."""
        speeds, _ = self.truth.view(self.queries[rule["query"]]["body"])(end - 1000, end)
        rank = max(1, math.ceil(Fraction(str(rule["quantile"])) * len(speeds)))
        return bool(speeds) and speeds[rank - 1] > hundredths(rule["above_mps"])

    def breaches(self, rule: dict, since: int, announced: dict[int, float]) -> None:
        """Each breach that lasts for the hold time must be announced, unless several nodes failed about then. The alerts are given from start to end."""
        hold = rule["hold_s"] * 1000
        for start in range(since, self.of["stop"][0]["at"] - hold, 1000):
            lasts = all(self.is_breached(rule, end) for end in range(start, start + hold + 1, 1000))
            is_calm = all(fault["single"] for fault in self.faults_during(start - 1000, start + hold + 2000))
            if lasts and is_calm and not self.is_breached(rule, start - 1000):
                self.hold("L2", start in announced or self.still_fires(rule, announced, start), rule, "is breached from", start)

    def still_fires(self, rule: dict, announced: dict[int, float], start: int) -> bool:
        """Whether an earlier alert is open at a breach's start, and no window since it began was fit to end it."""
        def keeps_firing(end: int) -> bool:
            return self.is_breached(rule, end) or not all(map(may_end_an_alert, self.watched[rule["query"], end]))

        return any(first < start < last and all(map(keeps_firing, range(first, start, 1000))) for first, last in announced.items())

    def files(self) -> None:
        for line in self.of["applied"]:
            for kind, filed in line["filed"].items():
                listed = line["after"][kind]
                for name in filed.keys() | listed.keys():
                    fields = filed.get(name, {}).keys() - {"area"} | {"limit_mps", "query", "selector"}
                    agrees = name in filed and name in listed and all(filed[name].get(field) == listed[name].get(field) for field in fields)
                    self.hold("L4", agrees, line["at"], kind, name, "is filed as", filed.get(name), "and listed as", listed.get(name))
        for line in self.of["apply failed"]:
            self.hold("L4", self.faults_during(line["at"], line["at"]), line)

    def audit(self) -> None:
        """The last page is the whole log. A change that failed may have an entry too, so those are counted only from below."""
        if not self.of["audit"]:
            return
        whole = self.of["audit"][-1]["entries"]
        self.hold("U1", [entry["number"] for entry in whole] == list(range(1, len(whole) + 1)), "the numbers have a gap")
        for page in self.of["audit"]:
            self.hold("U1", page["entries"] == whole[page["after"]:][:len(page["entries"])], "what followed", page["after"], "at", page["at"], "has changed")
        logged = Counter((entry["action"], subject) for entry in whole for subject in entry.get("subjects") or ())
        for change, count in self.changes().items():
            self.hold("U2", logged[change] >= count, change, "was made", count, "times, and logged", logged[change])

    def changes(self) -> Counter:
        made = Counter({*(("query.create", name) for name in self.queries), *(("query.delete", name) for name in self.deletions.keys() & self.queries.keys()),
                        *(("alert.create", line["rule"]) for line in self.of["rule"]), ("token.create", "revoked"), ("token.delete", "revoked")})
        for line in self.of["applied"]:
            for kind, word in ("queries", "query"), ("rules", "alert"):
                before, after = line["before"][kind], line["after"][kind]
                made.update((word + ".create", name) for name in after.keys() - before.keys())
                made.update((word + ".delete", name) for name in before.keys() - after.keys())
            before, after = line["before"]["queries"], line["after"]["queries"]
            for name in before.keys() & after.keys():
                if before[name]["epsilon"] != after[name]["epsilon"]:
                    made.update([("query.delete", name), ("query.create", name)])
                elif before[name].get("limit_mps") != after[name].get("limit_mps") and before[name]["area"] == after[name]["area"]:
                    made["query.change", name] += 1
        return made

    def tokens(self):
        for line in self.of["knock"]:
            self.hold("K1", line["status"] in (line["due"], 0, 503), line)

    def report(self):
        print(f"{'at s':>5} {'for s':>5} {'not whole':>9} {'worst ms':>8}  fault")
        for fault in self.of["fault"]:
            lacking, delay = self.costs[fault["from"]]
            start, length = (fault["from"] - self.of["begin"][0]["at"]) / 1000, (fault["at"] - fault["from"]) / 1000
            print(f"{start:5.0f} {length:5.1f} {lacking:9} {delay:8}  {fault['what']}")
        print("\n" + ", ".join(f"{count:,} {what}" for what, count in sorted(self.notes.items())) + "\n")
        print(f"   {'promise':60} {'checked':>10} {'broken':>7}")
        for promise, words in PROMISES.items():
            print(f"{promise} {words:60} {self.checked[promise]:10,} {len(self.broken.get(promise, [])):7,}")
        for promise, cases in self.broken.items():
            for evidence in cases[:2] + cases[2:][-1:]:
                print(f"\n{promise}:", " ".join(map(str, evidence))[:600])


def read(*paths):
    return [json.loads(line) for path in paths for line in open(path)]


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit("usage: check.py RECORD [FAULTS]\n" + __doc__)
    check = Check(read(*sys.argv[1:])).run()
    check.report()
    sys.exit(1 if check.broken else 0)
