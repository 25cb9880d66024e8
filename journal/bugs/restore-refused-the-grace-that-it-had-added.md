# `restore` added a grace, and refused the queries that use it

Fixed.

**How it showed.** An independent test of the operator's tools restored a query with a grace of 5.5 s into a city whose first grace is 1 s.

**Cause.** A cluster rounds a later grace up to its first plus whole seconds, and the queries still named the old length.

**Fix.** Each query gets the grace that the cluster has in place of its own, and the command says so.

**Rejected.** Any longer grace: if adding the right one is refused, answers could silently come minutes later.

**Test.** `TestABackupOfAnotherClusterIsSetAsideAndRestoredWithThisOnesGraces`.
