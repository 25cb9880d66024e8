# Tests changed a store that a gateway was using

Faulty test, caused by [the fix for masks after a snapshot](a-snapshot-lifts-later-masks.md).

**Found by** CI, once, with the race detector.

**Cause.** Tests of the API set the hook of the store in memory without a lock. A gateway now lists the masks 100 ms after its start, which can be at the same moment.

**Fix.** They set it with `SetBefore`, under the store's lock.

**Test.** `go test -race ./internal/gateway/httpapi`.
