# While one coordinator was down, a stolen station could mislead the other two about whether they may go on

Fixed. Security.

**How it showed.** In an independent review, and then in tests. A witness that reported a later in-sync set than the others was believed, and so was one station's revision. Either kept two coordinators that restart waiting for the third, until an operator ran `resume-coordinators`. A false set could also let them go on when one was behind and the other had an old disk.

**Cause.** Two majorities of the witnesses may share just one station, so the latest record must be believed on one station's word. Likewise one node could be the only one that had seen a revision.

**Fix.** With TLS, coordinators sign their sets and promises, and witnesses keep the signatures. An unsigned record that one witness alone has is ignored, unless no reply has a signed set, as before the first leader after an upgrade or a change of authority. A set names its cluster, and one of another counts as unsigned.
With TLS, the leader also signs the revision of each update for stations, which they save and repeat while they look for a leader. One without a signature needs a second station, a merger or a gateway. It still counts alone while the latest set does not [say how far the log has got](two-old-coordinator-disks.md), as after an upgrade.

A stolen witness can still withhold its record. That cannot be told from a witness that has lost its disk, and matters only if no other that replies has the record. If the authority has served an earlier cluster, it can also repeat a set from the moments before that one was created, which names none. That can hold up two coordinators only in their own first generations.

**Cost.** With TLS, one signature for each set, and about 550 bytes more in each request and reply. Each update for a station, and each heartbeat of one that has no leader, is as much larger.

**Test.** `TestOneWitnessCannotSayWhichCoordinatorsWereInSync`, `TestOneStationsRevisionDoesNotHoldUpTwoCoordinators`, `TestOneWitnessIsBelievedIfItsRecordIsSignedOrNoneIs`, `TestOneWitnessCannotRepeatASignedSetOfAnEarlierCluster`, `TestOneStationProvesItsRevisionToCoordinatorsThatHaveNoLeader`, `TestWithoutTLSOneStationsRevisionCounts` and `TestARevisionCountsFromTwoStationsOrAnotherRoleOrWhileSetsHaveNoIndex` in internal/coordinator, and `TestAWitnessKeepsTheSignaturesOfItsRecord` in internal/platform/node.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. `TestAStationsRevisionRaisesNoAlarm` in internal/coordinator shows that a station cannot stop them either.
