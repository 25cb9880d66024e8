# A cluster that was restored from a backup accepted a banned station

**Found by** an independent review of the operator's tools.

**The cause.** A backup had no bans. Nor could a station be banned before it had joined, so a stolen one with a certificate of the same authority could call first.

**The fix.** A backup lists the banned stations, and a restore into another cluster bans them before all else. Any station of the city file can be banned, whether or not it has joined.

**It costs** the right to administer, for a backup that has bans. A banned spare that the city file lacks is only named, unless it has joined. Between the new cluster's start and the restore, only a new authority keeps the station out.

**Tests:** `TestANewClusterTakesOverTheBans` in internal/backup, and `TestAStationCanBeBannedBeforeItHasJoined` in internal/coordinator/epochs.
