# A patient query waited for windows whose readings had expired

Fixed. Late answers.

**How it showed.** With a `retention_s` under five minutes, a query's later answers waited behind windows that no merger could ever answer.

**Cause.** A gateway gave up on a skipped window only when mergers could no longer replay it, which is after five minutes.

**Fix.** It also gives up once the stations no longer keep the window's readings.

**Cost.** None.

**Test.** `TestSkippedWindowsBeyondTheRetentionAreAGapHoweverPatientTheQuery` in internal/gateway.
