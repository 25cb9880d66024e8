# Once half of the city file's stations were retired, the loss of one coordinator stopped all writes

Fixed. Hang.

**How it showed.** Two of a city's three stations were succeeded by spares, drained and forgotten. All nodes were healthy. When a coordinator died, no write succeeded until `resume-coordinators`.

**Cause.** The witnesses were the stations of the city file, for good. Leaving a coordinator out takes more than half of them, and a forgotten one never replies.

**Fix.** The coordinators' log names the witnesses, and they follow the cluster: stations that join are added, and those that are drained, forgotten or given up are removed, as long as three are left.
Simply not counting those would be unsafe, so each change is a joint consensus. It ends only when most of the old witnesses have recorded a position beyond its start, which stops two coordinators whose logs still name them.

If half of the witnesses are not in the cluster, because they were forgotten or never started, it is enough that all three coordinators have the change. The same holds after `resume-coordinators`, for witnesses that were lost all at once.
Two old disks from before such a change go unnoticed only if most of the old witnesses run again, and no node that has seen a later change is heard. That is the open case of [old copies of the witnesses](witnesses-forget-with-a-coordinator.md).

**Cost.** Two commits, and two writes to each witness's disk, whenever a station joins or leaves. The log has a new row, which 0.4.0 would ignore, so it must not be started on these folders. `forget` no longer refuses a witness.

**Test.** `TestTwoCoordinatorsGoOnAfterMostOfTheFirstStationsAreRetired` in cmd/gridline; `TestACityThatStartsWithFewOfItsStationsTakesQueries` in internal/coordinator;
`TestTwoResumeWithWitnessesThatHaveTakenOver`, `TestNoWriteIsLostWhileTheWitnessesChange` and `TestTwoDisksFromAnyMomentOfAChangeOfWitnessesLoseNoWrite` in internal/coordinator/etcd/quorum.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. `TestANewLeaderGivesLeasesAndTakesQueriesWhileMostStationsAreAway` in internal/coordinator shows that changes need no station.
