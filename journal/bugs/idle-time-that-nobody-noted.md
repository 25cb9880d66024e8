# Idle time that no gateway noted is not adopted

**Open.**

**Found by** the author of [the fix for clusters that stand by](a-cluster-that-stood-by-adopts-too-few-bins.md).

**It shows** in a new cluster without an archive, if its gateways or its store were away for longer than the retention while it stood by. `restore` leaves the old cluster's bins of that time in their folder, and fails.

**The cause.** Gateways look for idle time only within the retention, and no frames are held for that.

**No fix was tried.**

**Test:** `TestAClusterKnowsThatItStoodByThoughNoGatewayNotedItInTime`.
