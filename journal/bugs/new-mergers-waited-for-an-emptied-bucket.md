# New mergers waited five minutes for a bucket that was emptied

**Found by** an independent test of [the random marks](a-namesake-bucket-passes-for-the-store.md), which caused it.

**It showed** if the bucket was emptied and both mergers were replaced. They called it "not the cluster's store" for nearly five minutes, where bins are promised within 30 s.

**The cause.** Only a node that has seen the mark puts it back, and it looked only that often.

**The fix.** It looks every 15 s.

**It costs** each merger and gateway 5,760 listings a day. If all of those are new too, an operator must still make the mark: to them an emptied bucket is just like another server under the same name.

**Test:** `TestANewNodeGetsAnEmptiedBucketInTimeToMakeItsBins`.
