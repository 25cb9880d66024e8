# An answer's status shows a lone vehicle under the floor

**Found by** an independent test of the guards, by reading the code. It was then shown on a running cluster.

**How it showed.** With `archive_min_count` at 30, a token that may read and manage asked nine times about an area with one reading of 17.3 m/s, halving on `min_speed_mps`. The statuses put that speed between 17.25 and 17.375.

**Cause.** No reading gave `empty`, and 1 to 29 gave `withheld`.

**Fix.** A query, question or request for history carries a flag if the floor binds its maker. A count of 0 is then `withheld` too. The flag is set even if the maker asks for the floor or more itself.

**Rejected.** Withholding 0 under any `min_count`, which takes `empty` from administrators and from clusters without an archive.

**Cost.** On the map, such a query has `no_data` where it had `no_traffic`. Alerts are as before. Queries from before the upgrade get the flag only when such a token changes them.
Whoever can add 29 known readings to the area, or subtract two answers, still gets past the floor, as the manual says.

**Tests.** `TestUnderTheFloorAQuestionCannotTellOneReadingFromNone` and `TestUnderMinCountOneReadingLooksLikeNone`.
