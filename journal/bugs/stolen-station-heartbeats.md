# One stolen station could stop the whole cluster with a few heartbeats

Fixed. Security.

**How it showed.** With one station's certificate: a huge incarnation kept every later process out for ever; a huge revision broke the resuming of streams for ever; forged rows of a lost view left every group without a leader; and a gateway's memory of 1 byte refused all queries. By reading, it could also pose as the leader of any group, or store a commit index that would make its members give up the log as lost.

**Cause.** The leader believed every field of a heartbeat, whoever sent it.

**Fix.** The fields of other roles are dropped, and so are reports on logs that the station has no part in. A claimed incarnation must leave room for later ones. Alone, a station raises the revision once in a term, by a bounded amount, and its lost rows are taken only for its own groups and if they are plausible. Anything more needs a second station, a merger or a gateway.

**Cost.** After the store has lost commits, a log that has since moved to wholly new members is taken back only when two stations, a merger or a gateway report it.

**Test.** `TestNoIncarnationThatAStationClaimsKeepsOtherNodesOut`, `TestOneStationRaisesTheRevisionOnlyOnceAndALittleButTwoAreBelieved`, `TestALostRowIsTakenFromOneStationOnlyIfItIsItsOwnAndPlausible` and `TestAStationIsNotBelievedAboutOtherRolesOrOthersLogs` in internal/coordinator.

**Since.** In [0.8.0](../three-or-five.md) no station gives a row back to the coordinators, and the tests of that are gone. `TestAStationsRevisionRaisesNoAlarm` in internal/coordinator shows that a station cannot stop them either.
