# A stop across the turn of a minute outlasted a hold time

Fixed.

**Found by** an independent test of alerts on streets that are refreshed every minute.

**How it showed.** One car stood from :55 to :04, and fired a rule with a hold of 60 s.

**Cause.** A merger counts such a query's seconds in steps, and gives its readings' times to the step. Readings that were a second apart then counted as a minute apart.

**Fix.** The hold time of a jam allows for a step less a second.

**Rejected.** Keeping each step's first and last second, which would make every condensed step larger.

**Cost.** A jam on a query whose window and refresh are both multiples of 5 s can fire one refresh later: 10 s for streets by default.

**Test.** `TestAStopAcrossTheEndOfAStepDoesNotOutlastAHoldTime`.
