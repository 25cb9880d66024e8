# A new leader could make the page say that speeds had stopped

**Found by** an independent test of the fixes to the page. No release had it.

**It showed** in `/v1/status`, which called no merger alive for up to a fifth of a second after three of seven changes of leader. Given such a status, the page says "No speeds are being worked out", although every window was answered. It asks once a second, and was not caught at it on a running cluster.

**The cause.** A new leader calls a node alive only once it has reported.

**The fix.** The page says so only once the leader names a repair for each merger, which it does after their timeout. It costs nothing under a steady leader.

**Test:** `TestMergersThatANewLeaderHasYetToHearAreNotSaidToHaveStopped`.
