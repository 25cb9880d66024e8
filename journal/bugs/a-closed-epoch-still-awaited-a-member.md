# A closed epoch still awaited a member

**How it showed.** In seed 5100062 of `TestThePromisesHoldWhileShardsMove`, a station with an emptied disk was unhealthy for over 20 s after all had healed. It kept "copying the log" of an epoch.

**Cause.** The epoch had been fenced, and its close waited for one member. A report of its last seal then closed it, and that way did not clear the list of who had replied.
So the station never asked that member, which alone had some seconds' log, and began again in each round until the resend horizon had passed. Those logs stayed on one disk. The frames were not affected.

**Fix.** Every close clears the list.

**Test.** `TestAnEmptiedStationCopiesALogFromAMemberThatACloseOnceAwaited` in internal/lab/sim.
