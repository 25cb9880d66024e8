# The frames of a spare that was cut off stay on its disk alone after the pair has died

**Open.** Lost data. No count is wrong. Found by a test of [the fix for a spare that is up](a-recorded-second-waits-for-a-dead-pair.md).

**How it showed.** A spare was cut off from its pair for 3 s, and both of the pair then died. Two other stations took their seats, and all said 200.
The spare's disk was replaced, and every second of that epoch became `incomplete`. The status named only the last ones.

**Cause.** The record had passed the spare's newest frame. Without the digests in between, none of its frames leads to the record, so the new members refuse them all, and stop waiting for them.
The same follows if the spare loses its unsynced digests in the power cut that ends the pair.

**Why it is open.** To take them on the spare's word would let a thief change recorded frames.
Not tried: to keep in the row the newest recorded link that the spare has synced, as a second anchor.

**Test.** `TestTheFramesOfASpareThatWasCutOffReachTheNewMembersAfterBothOfAPairHaveDied` in internal/station is expected to fail.
