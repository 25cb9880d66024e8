# A merger whose view was behind took a new member for a stranger

Fixed. Misleading output.

**How it showed.** A seed of the simulation failed with the error "refused foreign data", which points to a stolen station. A merger had been paused and superseded, and so got no more views. When it woke, a station that had joined a group meanwhile sent it the frames that its successor had subscribed to.

**Cause.** A merger reported a frame at once, by whatever view it had.

**Fix.** It still refuses the frame at once, but reports it only if an update of its view that comes at least 2 s later does not name the station either.

**Cost.** A thief's attempts are reported at the next such update, all as one, and not while no coordinator leads.

**Test.** `TestARefusedFrameIsReportedOnlyIfALaterViewLacksItsSenderToo` in internal/merger.
