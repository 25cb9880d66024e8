# A query that was dated ahead has no windows until that time comes

Open. Late answers.

**How it showed.** Version 0.3.0 [dated queries by the centre's clock](the-centres-clock-dated-queries.md). One that it dated an hour ahead keeps that `first_end_ms` after an upgrade, and has neither answers nor gaps until then.

**Cause.** A query's first window is fixed when it is acknowledged.

**Fix.** Not tried. The leader could date such a query again, but its row looks just like that of one which was made before all clocks stepped back, and whose subscribers would then get windows out of order. Left to try: do it only if no group has sealed its first window. Any change of the query dates it again, and keeps its history.

**Cost.** None.

**Test.** `TestAQueryThatWasDatedAheadIsDatedAgain` in internal/coordinator.
