# A reading of a second in doubt holds up the acknowledgement of its batch

Raft's members called such a reading `unknown` at once. Now the router waits until its time is up, so the batch is acknowledged after 2.7 s. The statuses are right.
The port of the test had left that reading out, and an [independent review](../checks-reviewed.md) put it back.

Test: `TestAReadingOfASecondInDoubtDoesNotHoldUpItsBatch` in internal/station.
