# Buses in a depot hid that all the others were skipped

Wrong answer, in development after 0.9.0.

**Found by** a review of the tests that were deleted when [the lease's rule became a share](a-partly-unreadable-source-kept-its-lease.md).

**How it showed.** 95 buses were parked and went on reporting. The five that drove had unusable speeds. The bridge kept its lease, so their roads would have been `empty`, with no doubt.

**Cause.** The lease lapsed only if a tenth of all vehicles were skipped.

**Fix.** It also lapses if over half of those that do not stand are, and more than one.

**Test.** `TestParkedVehiclesDoNotHideThatTheOthersAreSkipped` in internal/gtfs.
