# Time that was not asked about had no traffic

**Found by** independent tests of the page and of an office's work.

**How it showed.** With `days=mon-fri`, Saturday was `no_traffic` and fully observed. In the morning the page said *No traffic* of 16:00 to 18:00, and its file had future hours as empty and final.

**Cause.** A step with no selected bin had nothing unobserved, so `observed` was 1.

**Fix.** It is 0, in history and the archive alike. The page says that the hours have not come, or that the period has none of the days, and leaves them out of its file. Just after midnight it says when the first figures are due.

**Rejected.** A new status, or leaving the step out: programs count on one answer of a known status for each step.

**Test.** `TestAStepWithNoSelectedBinWasNotObserved`, `TestThePageGivesVerdictsOnlyOnLikePeriodsThatHaveCome`.
