# Stranded senders looked like an empty road

**Found by** an independent review of the documented limits.

**How it showed.** Senders reached only one station, outside the query's area, and it died. Answers were `empty`, with `observed` 1 and no `silent_stations`.

**Cause.** A writer watched only its group's own station, and one that wrote in its place.

**Tried.** Watching the station that the last readings came from, once all had stopped. That missed buses beside cars, was forgotten with the writer, and [counted one station many times](one-dead-station-counts-as-many.md).

**Fix.** One rule replaces that and the watch on a former writer: frames name every station that has fed the group in the last two minutes and is out of touch, until it is back, banned or forgotten.
Every 30 s, and whenever there is a new one, a frame also lists whom the writer watches. A new writer begins with those, so it notices a station that died together with the whole group.

**Wrong guess.** That a new writer can reach those. With a partial view it must first look them up, and the simulation found one called silent meanwhile. They now have 3 s.

**Rejected.** Ending the mark when other readings come, or when some of the same vehicles do. Neither shows that no sender is stranded.

**Cost.** The mark is for all of a group's cells and classes. If a source sends to one station or to all, one dead station keeps the whole city from `no_traffic` until it is back or forgotten.
A feeder that has stopped sending is pinged every 3 s. In each round was too often: that took about a twentieth of a narrow uplink in the simulation. Frames have a new optional part, and the archive a new kind of note.

**Test.** `TestStrandedBusesBesideOtherTrafficAreNoEmptyRoad` and `TestAFeederIsSilentUntilItIsBackOrForgottenWhoeverWrites` in internal/station, and `TestARoadThatAFarStationFeedsIsSilentWhileThatIsDown` in internal/lab/sim.
