# A station that woke from a pause called good readings `early`

Fixed. Misleading output.

**How it showed.** After a pause of 3 s, a station called 120 readings `early` that were 4.2 s ahead when they were sent. Other stations saved them.

**Cause.** It read its sockets with a time that it had taken before the pause.

**Fix.** It takes the wall clock again after each read. The router already says `unknown` where that clock and the cluster's disagree.

**Cost.** None.

**Test.** `TestABatchIsJudgedByTheTimeAtWhichItWasRead` in internal/station/ingest.
