# A stolen station that had once had slots of a home could make that home's past seconds empty

Fixed. Wrong answer.

**How it showed.** In an independent review, and then in a test. A group that is or ever was one of a home's destinations gave back slots that it did not have, from a second in the past. The home made a second, empty frame of those seconds, which a merger could take in place of the true one.

**Cause.** The home declared empty whatever a release named. It could not compare that with the transfer, which it might have forgotten if the destination's log had ended.

**Fix.** It gains only what it had transferred to that group. A transfer that ended with its destination's log is remembered for as long as its seconds are retained.

**Cost.** If such a transfer was forgotten before the upgrade, and the old log gives the slots back only after it, those slots stay missing in the seconds before that log's end.

**Test.** `TestAFormerDestinationCannotGiveBackSlotsThatItDoesNotHave` in internal/station.
