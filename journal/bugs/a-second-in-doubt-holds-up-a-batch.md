# A reading of a second in doubt holds up the acknowledgement of its batch

Raft's members called such a reading `unknown` at once. Now the router waits until its time is up, so the batch is acknowledged after 2.7 s. The statuses are right.
The port of the test had left that reading out, and an [independent review](../checks-reviewed.md) put it back.

**Fixed.** The question was passed on to the member whose absence was the reason for the doubt. It now goes only to those that the group's newest epoch names too, and the last of them says `unknown`.

Test: `TestAResendIsAnsweredByWhicheverMemberOfAFencedEpochKnowsItsSecond` in internal/station.
