# The simulation's subscriber filed the gap of a change under the wrong generation

Fixed. Faulty test.

**How it showed.** Seed 92 of `TestHistoryHoldsThroughAnyFaults` said that five windows of a changed query never came.

**Cause.** The gateway had given their gap. But that came before the change was acknowledged, while the test's record of the new generation still had the old key. So the test filed it under the new one.

**Fix.** The gap of a change is looked for only among the earlier generations. The seed's draws have moved since, so an independent review applied this change alone to the commit that failed. The event log was the same, line for line, but for the violation.

**Cost.** None.

**Test.** `TestHistoryHoldsThroughAnyFaults` in internal/lab/sim.
