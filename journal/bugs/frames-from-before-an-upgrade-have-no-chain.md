# A stolen former member can forge frames from before an upgrade

A frame is believed if it fits the recorded chain. Seconds from before the upgrade to 0.8.0 have none, so any station that has kept the group is believed about them.
0.7.0 took a former member's frame only if no member had one for the same slots. That rule went with Raft, and its test was given only chained seconds.
An [independent review](../checks-reviewed.md) put the old case back. The danger ends when those frames expire.

Test: `TestAFormerMemberCannotGetAheadOfTheMembersWithAFrameFromBeforeAnUpgrade` in internal/station/framestore.
