# Partial answers miscount the bins of later graces

**Found by** an independent test of the store.

**It showed** with `partial` and later graces. The archive gave `covered` 0 for four bins of which two were masked. History gave `observed` 0.2 with the readings of half of a step that had not ended, and a cut-off in the future.

**The cause** was that both judged a bin by its parts. The archive charged a whole bin for each hour in which it lacked something, and kept the other hours' readings. History added each row before it knew
whether the bin was whole, and awaited rows that were not due.

**The fix.** A bin counts wholly or not at all, and once. History holds a bin's rows until its last, and cuts a step that has not ended off at what should be written. The archive notes what it has done with each open bin.

**It costs** a second scan for a partial question that has counted a part of a bin whose rest is lacking. A partial step that has not ended gets a new bin only after 30 s.
Stored sums had the same mistake, so they have a new ending, and are made again. Answers come from the bins until then.

**Rejected:** keeping each station's open bins apart, which takes some hundred megabytes for a large city. Cutting off at the last sealed bin, with which bins would drop out whenever their additions are being written.

**Tests:** `TestAPartialAnswerLeavesOutABinOnceAndWhollyThoughItWasDueInTwoHours`, `TestAPartialStepThatHasNotEndedIsCutOffAtWhatIsWritten` and `TestAPartialStepCountsNothingOfABinThatItTakesAsMissing`.
