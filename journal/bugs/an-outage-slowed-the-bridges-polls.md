# While the stations were down, the GTFS bridge missed versions of a slow feed

Fixed. Lost data.

**Found by** an independent test of the connectors.

**How it showed.** A feed was rewritten and polled each second, and a fetch took 0.6 s. During an outage of the stations, some versions were never fetched.

**Cause.** A poll waited a whole period for statuses after its fetch, so polls were 1.6 s apart.

**Fix.** The next fetch begins when it is due, while the poll still waits.

**Cost.** None.

**Rejected.** Shortening the wait by the fetch's time would leave too little for an acknowledgement from healthy stations.

**Test.** `TestTheFeedIsFetchedOnTimeWhileAPollWaitsForStatuses` in internal/gtfs.
