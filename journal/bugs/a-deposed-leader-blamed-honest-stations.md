# A deposed leader named honest stations as ones to ban

Fixed before its release. Misleading output.

**Found by** an independent test of [the fix for an old store](an-old-store-goes-unnoticed-without-a-witness.md), which had caused it.

**How it showed.** Two coordinators were paused in turn. On waking, one logged that it was ignoring three of nine stations, since the store might have gone back. The runbook says to ban such stations, and two bans in a group can lose its last seconds.

**Cause.** The stations had seen a later leader's revisions, and the old one did not yet know that its term was over.

**Fix.** A leader names a station only once it has confirmed its term after that station's first call.

**Cost.** The warning comes with a later heartbeat.

**Test.** `TestALeaderThatIsOnlyDeposedBlamesNoStation` in internal/coordinator.
