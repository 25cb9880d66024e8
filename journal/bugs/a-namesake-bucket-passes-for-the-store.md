# A bucket of the same name on another server passed for the store

**Found by** the author of [the buckets' mark](a-merger-without-the-bucket-wrote-to-a-stray-folder.md).

**It showed** if mergers were given another server with the same bucket and prefix. They wrote there, and stations dropped their frames.

**The cause.** The mark was named after the bucket and prefix, and a bucket of that name needed no mark.

**The fix.** Marks are random, and a bucket must have the cluster's. A node notes on its disk which marks it has seen at an address, and puts only those back, so that an emptied bucket or a rule for expiry still needs no operator.

**Rejected:** adding the server's name to the mark's. One server may have several names, and each machine may have its own under `localhost`.

**It costs** a listing for each node every 15 s. For that long after the mark has gone, a new node may count the store as failing. If all nodes are new by then, the file that the error names must be made.

**Tests:** `TestABucketOfTheSameNameOnAnotherServerIsNotWritten` and `TestOnlyANodeThatHasSeenTheMarkAtAnAddressPutsItBack`.
