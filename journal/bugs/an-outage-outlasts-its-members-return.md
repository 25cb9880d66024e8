# A group can save nothing for 6 s after its members have returned

With one member left, the next epoch opens past the short ceiling. If the other two return just after that was committed, the group still waits for that first second.
Under Raft it took 2 s. The seconds are rightly called unobserved.
The port of the test took its limit from the epoch that it checked, and so had none. An [independent review](../checks-reviewed.md) gave it one, and put the old one back beside it.

**Fixed.** An epoch was opened up to 8 s ahead, because one of its bounds, 6 s past the clocks, moved on for as long as one waited. But a member accepts no mark once it has stopped,
so that bound now counts from when its evidence first came. Waiting then costs nothing, and every epoch is opened only 2 s ahead.

The first try dropped that bound for a survivor that replies from memory. It changed nothing: two members never return in the same millisecond, and the first one's disk opened an epoch 6 s ahead.

The wait has a price of its own. If the survivor died meanwhile, its word went with it, and the group waited for `autonomy_s`. So what it has shown is written into the row at once, as a lower long ceiling.

Tests: `TestTheSecondsWithoutAPairAreUnobservedOnEveryMember` in internal/station; `TestAGroupSavesSoonAfterTwoMembersReturnWheneverTheyDo` and
`TestAGroupGoesOnThoughItsSurvivorIsLostJustAfterItHasTestified` in internal/coordinator/epochs.
