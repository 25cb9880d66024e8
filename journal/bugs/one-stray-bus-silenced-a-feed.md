# One stray bus made a healthy feed silent

Wrong answer, caused by [the lapse for skipped reports](a-source-that-sent-nothing-kept-its-lease.md). It was never released.

**Found by** an independent test of that fix, on processes.

**How it showed.** Twenty buses reported every 20 s, and two more gave an absurd speed each second. Most answers had `silent_stations`. One vehicle without a time, in a feed without one, did the same to half of them.

**Cause.** Any 10 skipped reports between two readings ended the lease.

**Fix.** While the feed lists more unchanged reports of vehicles that gave a reading in the last two minutes than it has skipped ones, only the skipped reports of such vehicles count.

**Cost.** A vehicle that has just gone wrong can still cause marks for two minutes, since a feed that breaks begins in the same way. That ended in 0.10.0, with [a count of vehicles](a-partly-unreadable-source-kept-its-lease.md).

**Test.** `TestStraysDoNotKeepABridgeFromWorkBetweenTheReportsOfTheOthers`.
