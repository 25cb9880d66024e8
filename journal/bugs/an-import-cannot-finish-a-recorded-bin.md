# An import cannot replace a recorded bin that has lost an addition

**Open.**

**Found by** the author of [the fix for long stops](a-stop-unmakes-history.md).

**It shows** with later graces, once an addition can no longer be made. The bin is `incomplete`, and an import of all its readings is refused, since the cluster has recorded it.

**The cause.** A recorded first row always comes before an imported one, whether or not its additions are there.

**What would fix it.** Readers and compaction would have to choose between whole bins, and not between rows. That was not tried.

**Test:** `TestAnImportReplacesABinThatHasLostAnAddition`.
