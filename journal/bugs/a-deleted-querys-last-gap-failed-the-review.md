# The review took a deleted query's last gap for a missed window

**Found by** an independent run of review/run.py and review/cutoffs, which failed with any seed. The bug was in the checkers.

**Cause.** Since a deleted query's stream [ends with a gap](../../docs/api.md#streams), windows that were waiting have an event, and the checks of time took any gap for a failure.
The gap is right. Every window is owed an answer or a notice, and one whose cut-off is after the deletion cannot be answered.

**Fix.** Each window of such a gap counts as having waited until the client sent the deletion. So it still fails if it was 2 s overdue by then with no fault, or beyond its patience with one.
That holds only if the client had sent a deletion of that query before the gap came. To leave the gap out altogether would have hidden a query that had stalled before it was deleted.

**Test.** review/test_verdicts.py.
