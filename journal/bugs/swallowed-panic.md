# A panic in a node's logic was swallowed if an HTTP request happened to run it

Fixed. Wrong answer.

**How it showed.** By reading; no trigger is known. A check that is meant to stop a node would have left it running with half of a change made.

**Cause.** `Process.Do` also advances the logic, on the goroutine of its caller, and net/http recovers from the panics of its handlers.

**Fix.** `Do` marks the node as failed before it gives up the lock, so the logic never runs again, and the process exits with the stack.

**Cost.** None.

**Test.** `TestAPanicOfTheLogicStopsTheNodeEvenIfItsCallerRecovers` in internal/platform/process.
