# Going back changed a place's limit

**Found by** an independent test of the fixes to the page. No release had it.

**It showed** when somebody chose mph, opened *Edit*, pressed the browser's Back, and saved a new name. The limit went from 50 to 31.1 km/h.

**The cause.** Since the address holds the unit, Back changes that, also behind a dialog. The number in the field was then read in the other unit.

**The fix.** An address with another unit closes a dialog that has a speed. **It costs** what was typed there.

**Rejected:** converting the field. Its rounding would count as an edit of the limit.

**Test:** `TestGoingBackToAnotherUnitLeavesNoDialogWithASpeedInTheOldOne`.
