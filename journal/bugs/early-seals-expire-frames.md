# Seals that were ahead deleted every frame of a station, also those of its other groups

Fixed. Lost data.

**How it showed.** Found by reading, and shown in a unit test. One frame from the future, such as two stations on one machine with a wrong clock make, expired all the frames at each member. It also made them refuse the new frames of their sound groups.

**Cause.** All of a station's frames expired by the newest second that any of its groups had sealed.

**Fix.** Each group's frames have their own age, which moves with the station's monotonic clock and never beyond the newest seal. It follows a leap of the group's own seals only after a whole retention. A segment stays while any frame in it does. A second leap, or one soon after an outage, waits for a retention of its own.

**Cost.** After a leap or a long outage, old frames stay for up to one more retention, so the frames can take up to twice their usual room, and three times after two in a row. Frames from before a leap are served, but no longer repaired.

**Test.** `TestAnotherGroupsSealsExpireNoFrames`, `TestFramesFromBeforeALeapOfTheSealsHaveTheirTime` and `TestFramesFromBetweenTwoLeapsHaveTheirTime` in internal/station/framestore.
