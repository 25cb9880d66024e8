# A backfill that waited for a dead group stopped all others

**Found by** an independent test of the store.

**How it showed.** A street in a healthy group got no bins while a query over the city waited for seconds in doubt.

**Cause.** A round ended at the first row that any of its queries lacked.

**Fix.** Each query has its own end, and the complete rows beyond that are made once meanwhile. Queries lead rounds in turn and no longer at random, or a thousand that wait would starve one that need not.

**Cost.** A gateway that takes over makes the rows beyond a wait again.

**Test.** `TestABinThatWaitsHoldsUpNoOtherBackfillAndNoLaterBin`.
