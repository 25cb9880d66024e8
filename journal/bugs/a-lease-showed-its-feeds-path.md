# The name of a GTFS feed's lease showed its path

**Found by** an independent test of [the leases](a-dead-source-looks-like-an-empty-road.md), which caused it.

**How it showed.** Without `--fleet`, the cluster's status gave any reader the path of the feed's URL, which may hold a key.

**Cause.** The name began with the fleet's, which is by default the host and path.

**Fix.** It shows `--fleet` or the host. The path goes only into its hash of 24 bits.

**Test.** `TestTheNameOfAFeedsLeaseDoesNotShowItsPath` in cmd/gridline.
