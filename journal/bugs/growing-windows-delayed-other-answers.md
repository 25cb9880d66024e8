# Thousands of windows that grew in one second delayed other queries' answers

Fixed. Late answers.

**How it showed.** When 24,000 windows wanted more memory at once, another query waited up to 280 ms.

**Cause.** The kernel is slow to supply fresh memory, and the queries were answered in order of key.

**Fix.** Queries whose windows grow are answered after the others.

**Cost.** Such a query waits for all that grow in that second.

**Test.** `TestQueriesWhoseWindowsGrowAreAnsweredAfterTheOthers` in internal/merger.
