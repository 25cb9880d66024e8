# Slots had no owner after all three members forgot that they had adopted them

Fixed. Hang.

**How it showed.** A program that skips syncs on purpose was stuck after a blackout in a surge: every station was healthy, and the whole city's answers stayed `incomplete`. The simulation got to the same state when a destination's three disks lost their last 200 ms. That takes disks that lie about syncs, or [old copies that are not marked](snapshot-looks-like-a-power-cut.md).

**Cause.** The source had had its ack and no longer offered the slots. The destination had forgotten them, so it neither sealed them nor gave them back. The loss was too short for the coordinators' record to show it.

**Fix.** Each offer and ack carries a signed note of how far its sender's log is committed. The other group keeps that in its own log, and sends it back every 5 s. So it is [a witness](old-copies-beside-nodes-that-knew-better.md) that outlasts a power cut. If the note contradicts the log, the seconds of the restart become void and the log gets a successor, which returns all slots to their homes. A deposed leader cannot bring that about, since the test is against committed entries alone. Nor can a stolen source, since one of the destination's own stations must have signed the note. The two groups must be in touch within an hour of the restart, or the retention if that is longer.

**Cost.** A new message, and an optional field in offers, acks and snapshots. With TLS a note has about 550 bytes, and goes to three stations every 5 s while slots are transferred, and for an hour after.

**Test.** `TestSlotsGetAnOwnerAgainAfterAllMembersForgetThatTheyAdoptedThem` and `TestAStolenStationCannotSayThatAnotherGroupHasForgottenATransfer` in internal/lab/sim.
