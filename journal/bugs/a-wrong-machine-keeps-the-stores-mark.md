# A gateway and a merger with the same wrong store keep the cluster's mark

**Open.**

**Found by** an independent test of [the fix for a wrong gateway](a-wrong-gateway-kept-the-stores-mark.md).

**It shows** after the upgrade from 0.8.0, if the first gateway to start has a wrong prefix, and so has a merger. One flag of `gridline machine` does that. The bucket with all of history is then refused, also once the flag is corrected, until an operator makes the file that the status names. Bins that have left the retention by then are only under the wrong prefix.

**The cause.** The mark yields only while its store has none of the cluster's bins. The wrong merger writes some within seconds.

**No fix was tried.** Keeping the mark provisional for longer would only narrow it, and would let an old copy of a new cluster's store take the mark for that long. The store with the older files could win, but imports and restores write old days too.

**Test:** `TestAWrongGatewayThatStartsFirstYieldsThoughAMergerHasItsStoreToo`.
