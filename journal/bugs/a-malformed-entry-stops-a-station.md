# A stolen member can stop an honest station with a malformed log entry

Open. Security.

**How it showed.** In the simulation, during [work on `replace-group`](replace-group-gives-up-the-last-seconds.md). An independent review then showed it in a healthy cluster: a stolen leader sent its followers an entry of no known kind, and an honest station stopped, in both seeds that were tried.
That station also leaves its other groups, in which the thief has no part. The entry is committed, so by the code the station stops again at each start. That was not tried.

**Cause.** A follower stores entries without reading them. A committed entry that the ledger cannot apply is taken for damage, or for the work of a newer version, and the whole station stops rather than skip it.

**Fix.** None yet. It was found late, and no attempt has been made. Left to try: give up only that one log, or check entries before they are stored. To skip the entry is not safe, since it may hold saved readings.

**Cost.** None.

**Test.** `TestAStolenMemberCannotStopAStationWithAMalformedEntry` in internal/lab/sim is expected to fail.
