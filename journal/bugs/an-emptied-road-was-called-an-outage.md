# The alert for a road that emptied after a jam blamed an outage

Fixed.

**Found by** an independent test of an office's daily work.

**How it showed.** `GridlineNoData` said that the road had no complete answers, while they were `empty` and fully observed.

**Cause.** A state did not keep why its data was missing.

**Fix.** It does, and the text says that no readings have come since the jam. It costs nothing.

**Test.** `TestTheAlertForARoadThatEmptiesAfterAJamBlamesNoOutage`.
