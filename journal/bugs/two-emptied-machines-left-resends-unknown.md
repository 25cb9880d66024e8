# Two machines that were emptied in turn left resends unknown

Fixed. The readings were still counted, but a resend within the horizon did not get its status.

**Found by** the review of [the fix for two machines](on-two-machines-one-lost-disk-loses-readings.md), whose author had pointed at the place.

**How it showed.** Two machines lost their disks in turn, each once all stations were healthy. After seven turns within the horizon, 1,062 of 3,775 saved readings were `unknown` when they were sent again.

**Cause.** An emptied station did not copy a second's entries if two other members had them, though those two shared a machine.

**Fix.** It leaves them only to two that may form a pair.

**Test.** `TestAResendIsSettledAfterTwoMachinesAreEmptiedInTurn` in internal/station.
