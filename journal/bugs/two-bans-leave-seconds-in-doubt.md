# Banning two of a group's members at once leaves its last seconds in doubt

Fixed. Lost data. No count was wrong.

**How it showed.** An independent test of the operator's tools banned a group's backup and then its writer. 16 s with saved readings stayed `incomplete`.

**Cause.** Only the pair has the open seconds. The second ban took effect before the close that the first had begun could copy them.

**Fix.** The leader postpones a ban while an epoch of that station has another banned member and is not closed. It replies only once the ban counts.
A thief can choose those seconds meanwhile, but it could as well if the operator had typed more slowly. It cannot hold the ban off for more than 8 s after the one before, and a tick.
If it stalls the close so long, that is [two lost disks](two-deaths-leave-seconds-in-doubt.md).

**Cost.** Such a ban usually takes until the leader's next tick, which is up to a second.

**Test.** `TestBanningTwoOfAGroupsMembersLeavesNoSecondInDoubt` and `TestAStationThatStallsTheCloseIsBannedAllTheSame` in internal/station.
