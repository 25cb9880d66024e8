# A move within one bin calls the old cluster's part of it empty

**Found by** an independent test of the store.

**It showed** when the old cluster had saved 894 readings of a bin, and the new one 726. The archive said `ok` with 726, and only `observed` was low.

**The cause.** Questions take the start of a cluster's first bin as unwatched. The old cluster had not archived its last piece, so nothing said otherwise.

**The fix.** If the old archive reaches up to that bin, adoption records the time between the clusters as missing. That costs the new cluster's first bin its complete answer.

**Test:** `TestTheTimeBetweenTwoClustersIsMissingAlsoWithinOneBin`.
