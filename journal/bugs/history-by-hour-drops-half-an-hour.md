# History by the hour drops half of a clock hour

**Found by** an independent check of clients' records.

**It showed** with `group_by=hour` over one UTC day in Asia/Kolkata, or on the day when London's clocks go forward. One hour was `incomplete`, or with `partial` had 180 of its 360 readings.

**The cause.** A step within one UTC day was answered as soon as another began. That hour lies at both ends of the day, so it was answered twice.

**The fix.** The steps of `group_by` are always kept until they are whole, as they were over several days. That costs up to 128 kB for each meanwhile.

**Test:** `TestAClockHourAtBothEndsOfADayHasTheBinsOfBoth`.
