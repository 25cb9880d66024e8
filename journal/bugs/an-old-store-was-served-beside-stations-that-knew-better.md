# An old store was served beside stations that knew better

**Found by** an independent check of clients' records.

**How it showed.** The centre was put back from a snapshot while two of five stations ran. It served a revoked token and lacked a query.

**Cause.** Since a station may be stolen, only a majority of all stations could raise the alarm. Fewer were ignored, even if no station disagreed with them.

**Fix.** While the stations that know better outnumber those that have called and do not, the leader makes no revision, admits nobody, and serves only the status. That is not stored, so one honest station outweighs a stolen one. A restarted leader also waits briefly for one station.

**Cost.** With no station running, a restarted leader starts 3.5 s later. A stolen station can stop changes while no other station runs. Stations that are themselves behind the snapshot still count for the store.

**Test.** `TestAnOldStoreIsNotServedWhileTheStationsThatCallKnowBetter` in internal/coordinator.
