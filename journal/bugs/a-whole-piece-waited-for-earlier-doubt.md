# A whole piece of the archive waited for seconds that could not bear on it

Fixed. Late answers.

**How it showed.** Seed 19 of `TestTheArchiveHoldsThroughAnyFaults`: a group's seconds before 36 were in doubt, `late_s` was 12, and its piece from 50 to 55 was not written while the doubt lasted. Nothing was lost, since the stations kept the frames.

**Cause.** A piece waits if it has a delayed reading that may be a second copy of one in an unread second. The archiver knew only which pieces were unread, so it took all of the piece from 35 to 40 for unread, and a reading of second 39 held the later piece back.

**Fix.** Each piece notes where its unread seconds end, and only readings from before that hold a later piece back.

**Cost.** None.

**Test.** That seed. `TestTheArchiveMarksWhatIsSavedAfterAGiveUpEvenIfTheMergerHearsOfItLate` in internal/merger shows that the wait is still long enough when the unread second is inside a piece.
