# One dead station counts as many

**Open.** No count of readings is wrong.

**Found by** an independent test of [the fix for stranded senders](stranded-senders-look-like-an-empty-road.md), which caused it.

**How it shows.** One of twelve stations takes all of a city's readings, and is killed. Until its senders turn to another, a query of the whole city has `silent_stations` 12.

**Cause.** A frame has one bit for silence. It is now also set for the station that last fed the group, and mergers count groups.

**Options.** Frames, history and the archive would have to name the station, which was not built. Undoing the fix is worse: those roads would pass for empty.

**Test.** `TestOneDeadStationCountsOnceHoweverManyGroupsItFed` in internal/lab/sim.
