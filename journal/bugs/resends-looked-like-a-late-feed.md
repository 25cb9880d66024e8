# Resends from an outage looked like a late feed, and lowered `observed`

Fixed. Wrong answer.

The estimate that this is about has since been [replaced by measurements](../observed.md#measure-and-do-not-estimate), and so have its tests.

**How it showed.** In seed 1200482 of the simulation, `observed` was 0.63 after the faults had healed, though nothing kept a reading from being saved.

**Cause.** A leader left out the late readings of outages that it had seen itself, but knew nothing of those before its term, or of a router that had been cut off.

**Fix.** Late readings are taken for a feed only while their stamps move on, second by second. A backlog has an end, and comes in any order.

**Cost.** None. Resends that come oldest first can still make `observed` too low, which is the safe side.

**Test.** `TestResendsOfABacklogAreNotTakenForALateFeed` in internal/station.
