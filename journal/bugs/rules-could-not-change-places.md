# `apply` never finished when two rules changed places

Fixed. Other.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** Two queries went to another percentile, and each one's rule moved to the other. All four steps were refused, on every run. 0.8.0 applied the same files.

**Cause.** Since [replacements take one commit](a-refused-replacement-left-nothing.md), a query first gains what its new rules are on. It looked only at the rules that it already had.

**Fix.** It gains that for every moving rule that is to name it.

**Cost.** None.

**Test.** `TestRulesChangePlacesWhileTheirQueriesChangePercentile`.
