# An answer's status shows a lone vehicle under the floor

**Open.**

**Found by** an independent test of the guards, by reading the code. It was then shown on a running cluster.

**How it showed.** With `archive_min_count` at 30, a token that may read and manage asked nine times about an area with one reading of 17.3 m/s, halving on `min_speed_mps`. The statuses put that speed between 17.25 and 17.375.

**Cause.** No reading gives `empty`, and 1 to 29 give `withheld`.

**Options.** Withholding a count of 0 too is one line in `Window.Answer`. It was tried and undone: `TestRandomFaultsCostTimeButNeverARightAnswer` requires `empty` there, and every query with a `min_count` would lose the map's `no_traffic`. Whoever can add 29 known readings to the area would still have the same test at the floor itself. A narrower fix must tell the archive's floor from a query's own `min_count`, which mergers cannot.

**Test.** `TestUnderMinCountOneReadingLooksLikeNone`.
