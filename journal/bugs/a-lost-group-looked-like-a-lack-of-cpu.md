# A heavy query over a lost group got gaps for lack of CPU on an idle merger

Fixed. Misleading output.

**How it showed.** Its windows were skipped, with no `covered` and no `missing`, while a cheap query over the same group was `incomplete`.

**Cause.** Nothing arrived for the deferred queries' second, so it was never built, and only a build records what is missing. Unknown seconds of a heavy query are blamed on the CPU.

**Fix.** Such a second is built once its frames are overdue.

**Cost.** One more build of a deferred second whose frames are all late.

**Test.** `TestAHeavyQueryWhoseOnlyGroupIsLostIsIncomplete` in internal/merger.
