# A gateway and a merger with the same wrong store keep the cluster's mark

**Fixed** in 0.10.0, as the last part says. The rest is as it stood in 0.9.0.

**Found by** an independent test of [the fix for a wrong gateway](a-wrong-gateway-kept-the-stores-mark.md).

**It shows** after the upgrade from 0.8.0, if the first gateway to start has a wrong prefix, and so has a merger. One flag of `gridline machine` does that. The bucket with all of history is then refused, also once the flag is corrected, until an operator makes the file that the status names. Bins that have left the retention by then are only under the wrong prefix.

**The cause.** The mark yields only while its store has none of the cluster's bins. The wrong merger writes some within seconds.

**No fix was tried.** Keeping the mark provisional for longer would only narrow it, and would let an old copy of a new cluster's store take the mark for that long. The store with the older files could win, but imports and restores write old days too.

**Test:** `TestAWrongGatewayThatStartsFirstYieldsThoughAMergerHasItsStoreToo`.

## The end

No node uses a store until the cluster has marked it, so a wrong merger writes nothing. Only a new cluster marks an empty store. Any other marks one that has its folder, which an operator can make. The provisional mark is gone.
The plain default folder needs no mark while the cluster has none, since it may be removed and made again. It can never take the mark.

**It costs** a new cluster's mergers a wait for its first gateway, and one step in the upgrade of a cluster with an unused bucket.

**Tests:** `TestAWrongMachineThatStartsFirstNeitherMarksItsStoreNorWritesThere` and the two after it.
