# A new owner of the alerts ended one on a segment of a newer map

**How it showed.** In the simulation, an alert on a segment was resolved and raised again when another gateway took over, some seconds after the network had got a new map. It was never released.

**Cause.** A new owner reads again some windows that were already judged. A window that lacks a segment ended that segment's alert, also when the window was of the old map, and older than the alert.

**Fix.** Only a window that has not been judged, and is newer than the segment's state, can show that a segment is gone. It costs nothing.

**Test.** `TestAlertsOnSegmentsHoldThroughAnyFaults` in `internal/lab/sim`.
