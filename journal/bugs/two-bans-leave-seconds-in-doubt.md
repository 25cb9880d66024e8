# Banning two of a group's members at once leaves its last seconds in doubt

**Open.** Lost data. No count is wrong.

**How it showed.** An independent test of the operator's tools banned a group's backup and then its writer. 16 s with saved readings stayed `incomplete`.

**Cause.** Only the pair has the open seconds, and the spare has the sealed ones since the record only on the writer's word. With both banned, nobody who is believed can say what was saved.

**Why it is open.** A ban [counts as a lost disk](forgetting-a-station-left-seconds-in-doubt.md), and this is [two](two-lost-disks-lose-readings.md). To ask the second station before its ban counts would let a thief choose those seconds.
Not tried: to record the frames that the spare has, which would leave only the open seconds. A second ban after the first epoch is closed loses nothing.

**Test.** `TestBanningTwoOfAGroupsMembersLeavesNoSecondInDoubt` in internal/station is expected to fail.
