# After a long upgrade from before 0.8.0, no hold covers the last bin

**Open.**

**Found by** the developer of [the fix for such upgrades](a-long-upgrade-lost-the-last-bin.md), by reading. It has been shown with a merger's harness, and not on real processes.

**It shows** if the upgrade's stop outlasts the retention, and the store of history or the mergers are then away for most of another. The stations drop the frames of the bin that was open at the stop, and history never gets it.

**The cause.** Those versions recorded no hold for history. The first one begins with the retention, and a hold never moves back. The older frames are kept only because they did not age during the stop.

**No fix has been tried.** The first hold could begin before the stop, but where that began is known only once the old logs are settled. Waiting for that would leave new frames without a hold while a station is away.

**Test:** `TestTheFirstHoldAfterALongUpgradeCoversTheLastBin`.
