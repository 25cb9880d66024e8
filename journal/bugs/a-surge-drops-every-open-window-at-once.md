# A surge of late readings makes both mergers drop nearly every window at once

Open. A collapse that outlasts its cause. No answer is wrong.

**Found by** an independent test at the limits.

**How it shows.** Mergers of 2,400 MB had 808 queries, and 700,000 more late readings a second came for 40 s. The stations saved them all, and the mergers stayed under 1,000 MB.
Both then dropped the windows of about 800 queries, and nine answers in ten were `incomplete` or gaps for 40 s. Afterwards the mergers took twice their earlier CPU.

**Cause.** The store of delayed readings may have half of the queries' memory. Beyond that, `engine.reviewOpen` has it drop its oldest seconds, although open queries need them. All with so long a window are lost in the same second,
are counted again from the stations, and then file their readings for ten minutes, which costs more than the store did. Both mergers get the same frames, so the partner is no help.

**What a fix needs.** The store could borrow memory that is unused, and near its limit give up a few queries at a time. Neither was tried.

**Test.** `TestASurgeOfDelayedReadingsCostsFewQueriesTheirWindowsAtOnce` in internal/merger is expected to fail. It passes if the store has room for the surge.
