# Idle time that no gateway noted is not adopted

**Fixed** in 0.10.0, as the last part says. The rest is as it stood in 0.9.0.

**Found by** the author of [the fix for clusters that stand by](a-cluster-that-stood-by-adopts-too-few-bins.md).

**It showed** in a new cluster without an archive, if its gateways or its store were away for longer than the retention while it stood by. `restore` left the old cluster's bins of that time in their folder, and failed.

**The cause.** Gateways looked for idle time only within the retention, and no frames were held for that.

**The fix so far.** A gateway that finds the city idle has the stations hold their frames from there, as long as their disks have room. The next goes on from there, an hour at a time, and ends the hold once it finds no idle time.

**It costs** an idle cluster a commit for each gateway every five minutes. If senders come while the gateways are away, their frames outlast the retention.

**What remains** is idle time beyond the retention that follows no such finding: no gateway has looked yet, the last look found the city busy, or the mergers were out of reach then.
Holding the frames of every cluster until a gateway has looked would cover that. It would make the retention of all clusters depend on their gateways, for the sake of a restore that says what it has left out.

**Tests:** `TestIdleTimeIsNotedAfterTheGatewaysWereAwayBeyondTheRetention`, and of the remainder `TestAClusterKnowsThatItStoodByThoughNoGatewayNotedItInTime`.

## The end

[A new cluster now continues the history](../adopting-history.md#copying-failed-and-0100-reads-through), and copies nothing. No cluster notes idle time or holds frames for it. A restore refuses an overlap before it changes anything, and names the two ways on.

**Test:** `TestAnOverlapIsRefusedUntilTheOperatorSaysWhenTheSendersMoved`.
