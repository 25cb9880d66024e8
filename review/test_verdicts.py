"""The checkers excuse a deleted query's last gap, and no missed window."""

import unittest

from check import Check

END = 1_000_000
QUERY = {"refresh_s": 1, "window_s": 1}
CLOSED = "the query was deleted, and these answers were not made yet or are no longer kept"
ONE_LOST = {"kind": "fault", "from": END - 1000, "at": END + 20_000, "single": True, "what": "kill"}


def gap(at: int, subscriber: str = "steady-0", reason: str = CLOSED) -> dict:
    """Over the windows from END to the last that has ended."""
    answer = {"query": "a", "status": "gap", "first_end_ms": END, "end_ms": at // 1000 * 1000, "reason": reason}
    return {"kind": "answer", "subscriber": subscriber, "at": at, "answer": answer}


def deletion(sent: int, name: str = "a") -> dict:
    return {"kind": "delete", "query": name, "sent": sent, "at": sent + 50}


def broken(*lines: dict) -> set[str]:
    check = Check([{"kind": "put", "query": "a", "status": 201, "at": 0, "body": QUERY}, *lines])
    check.timeliness()
    return set(check.broken)


class LastGap(unittest.TestCase):
    def test_windows_that_were_still_waiting_are_excused(self) -> None:
        self.assertEqual(broken(deletion(END + 1200), gap(END + 1300)), set())
        self.assertEqual(broken(ONE_LOST, deletion(END + 4000), gap(END + 4100)), set())

    def test_a_window_that_was_overdue_is_missed_though_the_gaps_last_is_not(self) -> None:
        self.assertEqual(broken(deletion(END + 2100), gap(END + 2200)), {"T1"})
        self.assertEqual(broken(ONE_LOST, deletion(END + 9000), gap(END + 9100)), {"T2"})

    def test_the_client_must_have_deleted_that_query_by_then(self) -> None:
        for deletions in [], [deletion(END + 200, "b")], [deletion(END + 400)]:
            self.assertEqual(broken(*deletions, gap(END + 300)), {"T1"})

    def test_no_other_gap_is_excused(self) -> None:
        other = gap(END + 300, "steady-1", "no merger answered in time")
        self.assertEqual(broken(deletion(END + 200), other), {"T1"})
        self.assertEqual(broken(deletion(END + 200), other, gap(END + 300)), {"T1"})
