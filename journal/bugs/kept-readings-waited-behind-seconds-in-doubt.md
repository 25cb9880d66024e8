# Kept readings waited behind those of seconds in doubt

Fixed. Readings missed their grace.

**How it showed.** An independent test of later graces cut a station off for 9 s while a group had older seconds in doubt. None of the 500 readings that it kept was counted.

**Cause.** After a failure a router handed on one reading a round, in order. 15,000 that the group had to refuse stood in front.

**Fix.** Readings are kept by second. After the oldest are refused, the newest have a turn, and then one of the other seconds. Each of the three turns grows with its own successes.
Moving refused readings to the back was rejected: after a long cut the oldest, which expire first, would go last.

**Cost.** None while the oldest are taken.

**Test.** `TestKeptReadingsDoNotWaitBehindThoseOfSecondsInDoubt` in internal/station.
