# A stolen station that has once had slots of a home can hold up that home's next log

Fixed. Security.

**How it showed.** In an independent review, and then in tests. A new log owns its cells only from a second that all its former destinations have named. One that named a second in the next year put it off until then, even after the thief was gone. One that does not reply holds it up for as long as the thief leads its group. Readings are not acknowledged meanwhile, and no answer is wrong.

**Cause.** The new log cannot know which slots the old one had transferred, so it asks every group that has ever had any. Silence cannot be told from that of an honest destination which is cut off, and has saved readings in those slots.

**Fix.** A second more than a minute ahead is not taken, and the group is asked again. So the wait ends when the stolen station is drained or replaced.

A limit on the wait was built, and undone. An honest destination's [lease](a-forgotten-transfer-is-not-waited-for.md) ends 25 s after the home's last grant, so the new log began without it after 30 s.
That ended the hold-up, but [gave wrong answers with honest nodes](a-new-log-gave-up-on-a-destination.md) if the new log's clocks were behind, which is worse. A longer limit only needs clocks that are further behind.
Nor would it help to time the wait by the monotonic clock. That shows that the destination has stopped, but the log must know in which second it stopped, and only the destination and the lost log know that.

What is left to try is to strike a group off the list once its slots are back. That needs the home's log to promise, durably, that no leader with an older plan will transfer to it again. It would not help against a thief that still has slots.
It has not been built. The row would also have to keep the second in which the slots came back, or a new log whose clocks are behind would claim the destination's seconds again.
And a row that is recalled after lost commits would have to tell a group that was struck off from one that was listed again.

**Cost.** None.

**Test.** `TestAFormerDestinationCannotPutOffItsHomesNextLogForGood` and `TestANewLogBeginsHoweverLongAnHonestDestinationWasAway` in internal/station. `TestAFormerDestinationCannotHoldUpItsHomesNextLog` there was expected to fail.

**Closed** by [pairs](../../docs/replication.md). Loans run out, and a home asks no borrower for anything. `TestAHomeGoesOnHoweverLongItsBorrowerIsAway` shows that. [What became of the earlier tests](../ported-tests.md).
