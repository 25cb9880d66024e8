# A rule whose query was gone stopped `apply` and `restore`

Fixed.

**How it showed.** An independent test of the operator's tools deleted a query that had a rule. A fresh dump could then not be applied, nor a fresh backup restored. An independent test of the page drew a new place under a removed one's name, and it took over the old alert.

**Cause.** A rule outlives its query, and names it by id, but was accepted only while the query was there.

**Fix.** The same rule again is always accepted. `?idle=true` accepts one that no query answers. `dump` lists those under `idle_rules`, and `restore` finds them in the backup and says so. The page refuses a name for which a removed place's alert is still set.

**Rejected.** Deleting a query's rules with it, which loses what somebody else may have made. Accepting any rule, which would let a misspelt id pass.

**Test.** `TestARuleWhoseQueryIsGoneIsAppliedAndRestoredAnywhere`, `TestANewPlaceDoesNotTakeOverARemovedOnesAlert`.
