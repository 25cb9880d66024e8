# Two thinners that see different readings keep one each

**Open.** A wrong answer: a frequent vehicle counts twice in one interval.

**Found** while [mending thinning](thinning-depended-on-who-saw-a-reading.md), by reasoning and a unit test.

**How it shows.** With `--thin`, two bridges or two groups of sources keep different readings of an interval if they did not see the same first one. That is so for the interval in which one of them starts, and for a feed that is rewritten between two bridges' fetches.

**Cause.** Each must keep one of the readings that it sees, since the other may be dead. If they see no reading in common, they keep two. So no rule in a connector can end this, and stations tell readings apart by time and position.

**Left to try.** Let only the holder of the source's lease send while thinning. That turns the second reading into a missing one during a failover.

**Test.** `TestAThinnerThatJoinsAnotherAddsNoReading` in internal/model/track, which is expected to fail.
