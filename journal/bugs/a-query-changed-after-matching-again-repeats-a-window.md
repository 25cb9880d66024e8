# A query that is changed after it matches again repeats a window

Fixed.

**Who found it.** An independent test of the fixes to the streams. It came with the last gap, which 0.8.0 did not have.

**How it showed.** While a gateway was paused for 2 or 3 s, a query with a later grace lost a label, got it back, and was renamed. `gridline watch -l` gave a gap over a window, and then its answer.

**Cause.** `lastGapUntil` ended the gap before the first window of the newest generation. The subscriber still had a cursor on the generation that matched again, and read that one's answers too.

**Fix.** An unread last gap is cut when the query matches again (`yieldTo`), so later changes do not move its end.

**Test.** `TestAQueryThatMatchesAgainAndIsChangedRepeatsNoWindowOfItsGap` in internal/gateway.
