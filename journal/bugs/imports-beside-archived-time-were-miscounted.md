# With later graces, an import beside archived time counted readings twice, or not at all

**Found by** an independent test of the store.

**How it showed.** The time before the archive began was imported, and 4,140 readings counted as 5,028. After a hole was imported, the seconds before it went from `incomplete` to `ok` with half their readings.

**Cause.** Recorded files go by the second in which a reading was due, and imported ones by its own. So later files repeated an imported second's delayed readings,
and an imported file seemed to vouch for the later graces of earlier seconds.

**Fix.** An imported file is known by its name. It lacks every later grace that was due in it, and no later grace of an imported second is counted or missed.
Backfills and mending give such a bin one row that awaits no addition, so that it is never mixed with rows that the cluster recorded. The manual's SQL leaves out the repeated rows too.

**Rejected.** Refusing such bins: with a grace of an hour, the hour before the archive could never be filled.

**Cost.** A question lists the day before as well, if a grace reaches back into it.

**Tests.** `TestACompleteAnswerIsRightAndStaysSoWhateverTheStoreDoes`, `TestAnImportedBinHasOneRowWhichAwaitsNoOther`, `TestTheManualsSQLCountsEachReadingOfTheArchiveOnce`.
