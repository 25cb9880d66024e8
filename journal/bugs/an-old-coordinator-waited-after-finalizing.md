# A coordinator with the old program waited for ever after the finalizing

**Found by** an [independent check](../independent-check-0.10.md). Stations and mergers with 0.10.0 were tried again, and stop at once.

**How it showed.** One that had missed the finalizing said that the others had another cluster's folders, and advised emptying a folder.

**Cause.** A member checked that it could read its own log, but not a log that it had just copied.

**Fix.** It checks both, and stops. That helps from the next upgrade on: a coordinator that runs 0.10.0 still waits.

**Test.** `TestAMemberThatCopiesALogWhichItIsTooOldForStops` in internal/coordinator/etcd.
