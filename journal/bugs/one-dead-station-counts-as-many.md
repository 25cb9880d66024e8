# One dead station counted as many

**Found by** an independent test of [the first fix for stranded senders](stranded-senders-look-like-an-empty-road.md), which caused it.

**How it showed.** One of twelve stations took all of a city's readings, and was killed. A query of the whole city had `silent_stations` 12.

**Cause.** A frame had one bit for silence, which was also set for the station that last fed the group, and mergers counted groups.

**Fix.** Frames and the archive name the station. History already kept a list of ids.

**Test.** `TestOneDeadStationCountsOnceHoweverManyGroupsItFed` in internal/lab/sim.
