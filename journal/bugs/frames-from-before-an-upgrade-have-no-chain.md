# A stolen former member can forge frames from before an upgrade

A frame is believed if it fits the recorded chain. Seconds from before the upgrade to 0.8.0 have none, so any station that had kept the group was believed about them.
0.7.0 took a former member's frame only if no member had one for the same slots. That rule went with Raft, and its test was given only chained seconds.
An [independent review](../checks-reviewed.md) put the old case back.

The rule is back, for those seconds. A member first copies what another member has, and then takes only what none of that contradicts. If neither has a second, the former member is still believed.

Test: `TestAFormerMemberCannotGetAheadOfTheMembersWithAFrameFromBeforeAnUpgrade` in internal/station/framestore.
