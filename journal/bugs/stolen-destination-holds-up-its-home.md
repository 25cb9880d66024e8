# A stolen station that has once had slots of a home can hold up that home's next log

Partly fixed. Security.

**How it showed.** In an independent review, and then in tests. A new log owns its cells only from a second that all its former destinations have named. One that named a second in the next year put it off until then, even after the thief was gone. One that does not reply holds it up for as long as the thief leads its group. Readings are not acknowledged meanwhile, and no answer is wrong.

**Cause.** The new log cannot know which slots the old one had transferred, so it asks every group that has ever had any.

**Fix.** A second more than a minute ahead is not taken, and the group is asked again. So the wait ends when the stolen station is drained or replaced.

Silence cannot be told from that of an honest destination which is cut off and still saves readings in those slots, so a destination that may have slots must be waited for. What is left to try is to strike a group off the list once its slots are back. That needs the home's log to promise, durably, that no leader with an older plan will transfer to it again. [A lease from the home](a-forgotten-transfer-is-not-waited-for.md) could end the wait too, but made every new log too slow when it was tried.

**Cost.** None.

**Test.** `TestAFormerDestinationCannotPutOffItsHomesNextLogForGood` and `TestANewLogBeginsHoweverLongAnHonestDestinationWasAway` in internal/station. `TestAFormerDestinationCannotHoldUpItsHomesNextLog` there is expected to fail.
