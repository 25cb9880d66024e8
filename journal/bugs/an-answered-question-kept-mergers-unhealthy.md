# A question whose gateway had died kept restarted mergers unhealthy for minutes

Fixed. Hang.

**How it showed.** `/healthz` said "1 of 2 queries wait for their history" until the leader expired the question, which held up a rolling restart.

**Cause.** An answered question's coverage is freed, so its seconds looked unknown for good.

**Fix.** A finished query does not count as waiting.

**Cost.** None.

**Test.** `TestAQuestionThatIsAnsweredButNotDeletedDoesNotKeepARestartedMergerCatchingUp` in internal/merger.
