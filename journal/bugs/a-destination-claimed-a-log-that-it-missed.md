# A destination that had missed a whole log of a home claimed slots in that log's seconds

Fixed. Wrong answer.

**How it showed.** By reading, and then in an independent review's test. A destination is cut off while a home gets a new log, which begins without it because [the coordinators have forgotten it](a-forgotten-transfer-is-not-waited-for.md), and then another.
When it was back, it made empty frames for seconds in which the log between had saved readings. A resend that reached it by an outdated route was `late`, although it was counted. No release had this.

**Cause.** On learning of a later log, a destination extended its lease to that log's first second. It took that for the end of the log from which it had the slots.

**Fix.** If the lease ends before that second, it is extended only to the end that the view has for its own log, and not at all if the view has none.

**Cost.** A destination whose lease ends before a new log starts answers it only once its own view has that log. Until then the log waits. Renewals and snapshots have one more optional field.

**Test.** `TestADestinationThatHasMissedAWholeLogClaimsNoneOfItsSeconds` in internal/station.
