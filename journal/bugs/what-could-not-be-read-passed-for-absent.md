# Mending took a note that it could not read for none

**Found by** a review of the design, and an independent test of the store.

**How it showed.** Reads failed for 3 s while a gateway mended history. The missing bins were never made, though the archive had their readings.

**Cause.** The error was dropped, no note meant nothing to do, and the hours were then noted as done.

**Fix.** The error is returned, and the tidying is tried again after a minute, then two, and so on. With no note, or one from the future, mending begins with the oldest day.
The same mistake was in a mounted folder, whose reads said "does not exist" while the mount was away.

**Cost.** After the loss of the note, a gateway goes through all of history's hours once.

**Tests.** `TestMendingSkipsNoHourWhateverBecomesOfItsNote`, `TestAFileIsAbsentOnlyIfItsMountIsThere`.
