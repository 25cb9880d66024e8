# Two GTFS feeds at one path shared a lease

Wrong answer, left by [the fix for dead sources](a-dead-source-looks-like-an-empty-road.md).

**Found by** an independent test of the clients and connectors.

**How it showed.** Two bridges read `/positions?agency=AA` and `?agency=BB`. 25 s after one was killed, its roads were `empty` with no `silent_stations`, and a firing rule had gone to `no_traffic`.

**Cause.** The lease's name was made of the host and the path, so the other bridge renewed it.

**Fix.** The query counts too. Leaving out parameters that look like keys would be a guess. Headers do not count: they mostly hold keys, and `--fleet` keeps such feeds apart.

**Cost.** A new key in the URL gives a new name, and the old one is silent until it is forgotten.

**Test.** `TestFeedsThatDifferOnlyInTheirQueryHaveALeaseEach`.
