# Readings that were redirected after their last round could be late

Fixed. Late answers.

**How it showed.** In [the simulation](../simulation.md#100000-seeds) two fresh readings were called `late`.

**Cause.** The router kept them for the seal. Their group's leader had changed, and there was then no time to find it.

**Fix.** It sends them on at once.

**Cost.** One more message in that case.

**Test.** `TestAReadingThatIsRedirectedAfterItsLastRoundIsSentOnAtOnce` in internal/station/router.
