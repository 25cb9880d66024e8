# A merger that was not given the bucket archived to a stray folder

**Fixed.** Lost data.

**How it showed.** An independent test of the operator's tools started new mergers without `--history-store` in a cluster whose store was a bucket. They reported the archive as written, the stations dropped their frames, and nothing warned.

**Cause.** Only folders gave the cluster a mark.

**Fix.** A gateway marks a bucket too, and a bucket or folder without the cluster's mark refuses writes. The mark is named after the location, so that a bucket's rule for expiry cannot make the store fail. Two servers with the same bucket and prefix are not told apart.

**Test.** `TestOnlyTheBucketThatAGatewayMarkedOrWhereItWasMovedIsWritten` in internal/history/store.

**Cost.** A store that is moved to or from a bucket needs its `.nodes`, or the file that the error names.

**Later.** A review found that a gateway with a wrong prefix still read it as an empty store. Listings now check the mark too.

**Caused by this fix:** [a wrong gateway kept the mark](a-wrong-gateway-kept-the-stores-mark.md). And marks [are no longer named after the location](a-namesake-bucket-passes-for-the-store.md).
