# After old copies were put back, a group waited for ever for a station that had been retired

Fixed. Hang.

**How it showed.** A member was drained and forgotten, and the group's disks were then put back from older copies. Nothing was saved, and `/healthz` said "waiting to compare logs with" the forgotten station.

**Cause.** Before it reported the log as lost, a member wanted an answer from every voter that the old copies named.

**Fix.** It waits only for those that the view lists as members or as leaving. No other can be a voter.

**Cost.** None.

**Test.** `TestOldCopiesDoNotWaitForAStationThatWasRetiredSince` in internal/lab/sim.
