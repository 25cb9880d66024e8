# A new query had no answer for as long as many others kept coming

Fixed. Late answers.

**How it showed.** In `bench --profile city --attack overload --attack-queries 2000`, a few answers took 3 to 5 s. A trace showed that all were the first windows of queries that were made during the burst.
Those had been acknowledged within 110 ms, and were all answered at the same moment, when the burst ended. In a test whose burst outlasted their patience, they were `incomplete`.

**Cause.** Many new queries share one scan of the past, which goes newest first. Each that joined took it back to the newest second, so none got to the oldest.
That hardly showed until [changes waited for the witnesses](two-old-coordinator-disks.md), which made such a burst last 5 to 9 s.

**Fix.** Every other range of the scan goes on with the oldest query in it.
At half the city's rate on 12 cores, the slowest answer took 1.9 and 1.5 s, against 3.6 to 4.8 s in six runs before. At the full rate on 32 cores it took 1.2 s in one run.

**Cost.** During a burst some seconds are read more than once. Queries that come together, as after a restart, are scanned as before.

**Test.** `TestANewQueryIsAnsweredWhileOthersKeepComing` in internal/merger.
