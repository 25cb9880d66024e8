# Turning the archive on, or adding a grace, hides readings

**Found by** independent tests of later graces and of the store.

**It showed** in two ways. With a grace of ten minutes, turning the archive on made 120 s with 3,576 readings `incomplete`, though the stations had them. And adding a grace of an hour made
an archived window `incomplete`, and had the stations report lost data.

**The cause** was that each reader worked out for itself what the stations have. The coordinator and the questions about periods forgot the last grace. Questions about windows and the
stations' count of missing frames took an added grace to have been there always.

**The fix.** They all ask `Schedule.Retained`, and so do imports. It counts the last grace, but never reaches behind what was kept when that grace began. It costs nothing.

**Rejected:** trying the other source after an `incomplete`, which would wait out the patience twice.

**Tests:** `TestAnAddedGraceLengthensTheRetentionOnlyAsTimePasses`, `TestANewArchiveBeginsWithWhatALaterGraceHasKept`, `TestMergersAreAskedForAllThatTheStationsKeep` and
`TestFramesThatExpiredBeforeAGraceWasAddedAreNotMissing`.
