# A day that was expiring showed files that had been replaced

**Found by** the seeded test of the store, once it had adoption and expiry.

**It showed** while a day of the archive was being removed, or after that had failed halfway. A step was complete with too few readings, because the cluster's own empty file counted again in place of an adopted one. An earlier import's file could have done the same.

**The cause.** Files were removed in the order of their names. One that a crash or a late write had left beside a better one could outlive that.

**The fix.** The worst go first, and a failure ends the day's removal.

**What remains.** A merger's piece that reaches the store after its day has expired counts until the next tidying. It has all that the cluster saved itself, and nothing adopted.

**Test:** `TestACompleteAnswerStaysSoUntilItIsMaskedOrExpires`.
