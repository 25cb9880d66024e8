# Slots have no owner after all three members forget that they adopted them

Open. Hang.

**How it showed.** A program that skips syncs on purpose was stuck after a blackout in a surge: every station was healthy, and the whole city's answers stayed `incomplete`. The simulation gets to the same state when a destination's three disks lose their last 200 ms. That takes disks that lie about syncs, or [old copies that are not marked](snapshot-looks-like-a-power-cut.md).

**Cause.** The source has had its ack and no longer offers the slots. The destination has forgotten them, so it neither seals them nor gives them back. The loss is too short for the coordinators' record to show it.

**Fix.** None yet, and no code was tried. What is left to try is for a source's new leader to tell each destination how many releases were confirmed, and for one that has adopted fewer to stop its log for a successor. A deposed leader or a stolen source must not be able to bring that about.

**Cost.** None so far.

**Test.** `TestSlotsGetAnOwnerAgainAfterAllMembersForgetThatTheyAdoptedThem` in internal/lab/sim is expected to fail.
