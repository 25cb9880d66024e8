# A gateway with the wrong store kept the cluster's mark

**Found by** an independent test of [the buckets' mark](a-merger-without-the-bucket-wrote-to-a-stray-folder.md), which caused it.

**It showed** after the upgrade from 0.8.0, if the first gateway to start had a wrong prefix. The bucket with all of history was refused from then on, even by gateways that were set right.

**The cause.** The first claim was final, whatever the store held.

**The fix.** The coordinators' record says whether the marked store has any of the cluster's bins or archive. Until it has, a gateway whose store does takes the mark over. That holds for folders too.

**Rejected:** claiming only a store that has files. In a new cluster nothing would then notice that all mergers write elsewhere.

**It costs** each gateway a listing a minute while the store is unused. While only wrong gateways run, the mergers report their store as failing, and stations hold their frames.

**Test:** `TestAGatewayWithTheWrongStoreThatStartsFirstYieldsToOneWithTheClustersFiles`.
