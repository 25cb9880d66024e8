# A bucket of the same name on another server passes for the store

**Open.**

**Found by** the author of [the buckets' mark](a-merger-without-the-bucket-wrote-to-a-stray-folder.md).

**It shows** if mergers are given another server with the same bucket and prefix. They write there, and stations drop their frames.

**The cause.** The mark is named after the bucket and prefix alone. No fix was tried.

**Test:** `TestABucketOfTheSameNameOnAnotherServerIsNotWritten`.
