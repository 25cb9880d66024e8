# The test of `observed` asked about a window at the very limit of the future

Fixed. Faulty test.

**How it showed.** Once in about 50 runs on busy cores: "end_ms: ...276000 is in the future; the cluster's time is ...273982".

**Cause.** A question may end at most 2 s after the present second. The test asked for exactly that by its own clock, so it was refused whenever it asked in the first milliseconds of a second and the gateway's estimate of the cluster's time was that much behind.

**Fix.** The test waits for the second to begin before it asks about it. It asks about the same seconds, and demands the same.

**Cost.** None.

**Test.** `TestAnOutageAndTheTimeBeforeTheClusterAreNotObserved` in cmd/gridline.
