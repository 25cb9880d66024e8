# The simulation expected a replaced group to know a second from before its new log began

Fixed. Faulty test.

**How it showed.** Seed 1100076 reported a reading that was called `expired` too soon.

**Cause.** A replaced group's new log waits for the groups that had its slots. One of those had just started a successor, a second later than the check allowed. The guarantees say that such a second is `expired`.

**Fix.** The check also allows the first second of such a successor, as it observes it in the view. It is looser by that case alone.

**Cost.** None.

**Test.** `observeDestinationsOfLostLogs` in internal/lab/sim.
