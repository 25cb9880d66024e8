# Stranded senders look like an empty road

**Open** where other senders still feed the same group. No count is wrong, and it ends no jam.

**Found by** an independent review of the documented limits.

**How it shows.** Senders reach only one station, outside the query's area, and it dies. Answers are `empty`, with `observed` 1 and no `silent_stations`.

**Cause.** A writer watched only its group's own station, and one that wrote in its place.

**Mended in part.** When all of a group's readings stop for 2 s, its writer pings the station that the last came from. While that is gone, the group counts in `silent_stations`. Only the writer's memory has this, so its own restart or replacement ends the mark.

**What is left.** Buses that depend on a far station, beside cars that do not. To mark the group whenever any station that fed it is silent would let one dead box mark the whole city, if a source sends to all. The mark would have to be by cell and class, in frames, history and the archive. That was not built.

**Cost.** A ping in each round, for two minutes after a group's last reading. One dead station counts once for each group that it fed.

**Test.** `TestSendersThatAFarStationStrandsAreNoEmptyRoad` and `TestARoadThatAFarStationFeedsIsSilentWhileThatIsDown` pass. `TestStrandedBusesBesideOtherTrafficAreNoEmptyRoad` is expected to fail.
