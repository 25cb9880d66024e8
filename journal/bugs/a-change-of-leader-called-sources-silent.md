# A change of leader called every source silent

**Found by** an independent test of [the leases](a-dead-source-looks-like-an-empty-road.md), which caused it.

**How it showed.** A GTFS bridge ran throughout. After 4 of 4 pauses of the leading coordinator and 2 of 7 kills, answers had `silent_stations` for 2 to 4 s. A rule on an empty road with a window of 20 s then fired `GridlineNoData`.

**Cause.** A writer called all sources silent once it had not heard a leader for 3.5 s, and a change of leader can take longer.
The same limit let a station that was cut off from the coordinators take renewals until their lease had lapsed, as a simulation showed.

**Fix.** A writer waits 10 s. A station sends sources to another after 1.5 s, and still puts their renewals in its next heartbeat, which may reach a new leader. Five pauses and five kills then marked nothing.

**Cost.** A source that dies while no leader is heard is marked later. A new leader already gave it 3.5 s without a mark.

**Tried.** An early heartbeat for a source that has just turned from a paused station. Its lease held without that, in simulation and in 7 of 7 pauses of a process, so it was left out.

**Test.** sources_test.go in internal/station.
