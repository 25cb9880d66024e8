# A batch that waited in the Go sender kept its whole call in memory

Fixed before it was released. Memory beyond the stated bound, caused by counting only unsettled readings against `MaxHeld`.

**Found by** an independent reading of that fix, and shown only in a unit test.

**Cause.** A batch got a copy of its own readings only when it was sent again. One that waited for its first turn, as a backlog does on a narrow link, kept the settled readings of its call too. That could be up to 32 times `MaxHeld`.

**Fix.** A batch that waits gets its copy as soon as most of its call is settled.

**Cost.** One comparison for each batch that is offered and cannot go.

**Test.** `TestAnAttemptThatWaitsLetsGoOfItsCallsSettledReadings` in client.
