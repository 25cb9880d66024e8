# One car's stop passes for a jam

**Open.**

**Found by** an independent test of the page.

**How it showed.** On a very short street, one car that stood for 11 s fired a rule with a hold of 30 s, and led the ranking. The alert then lasts until the next vehicle passes.

**Cause.** The hold time counts windows, and a window of a minute keeps those readings for a minute. A standstill needs no least number of readings.

**Options.** An answer says neither how many vehicles it has nor when the newest reading came. A fixed least count would hide the jams of a bus feed that reports twice a minute. A query's `min_count`, or a hold longer than its window, avoids it.

**Test.** `TestOneShortStopDoesNotOutlastAHoldTime`.
