# Stranded senders look like an empty road

**Open.** No count is wrong, and it ends no jam.

**Found by** an independent review of the documented limits.

**How it shows.** Senders reach only one station, outside the query's area, and it dies. Answers are `empty`, with `observed` 1 and no `silent_stations`.

**Cause.** A writer watches only its group's own station, and one that wrote in its place.

**Options.** Lowering `observed` by the traffic that has stopped is a guess, since the senders may have left. Counting a silent station that lately forwarded to the group was not tried.

**Test.** `TestSendersThatAFarStationStrandsAreNoEmptyRoad`.
