# A mask costs answers to a home that lent at another time

**A limit,** which costs only time. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open.**

**Found by** the author of [the fix that limits a mask's reach](a-mask-can-cost-other-queries-their-answers.md).

**It shows** as gaps at a gateway that restarts after a mask, or hears only mergers that lack it. They are in the masked seconds, for the queries of any home that has ever lent slots to the group.

**The cause.** The view says to whom a home has lent, but not when.

**No fix was tried.**

**Test:** `TestAMaskCostsNoAnswersToAHomeThatLentOnlyLater`.

**How it ended.** The gaps are true notices. `TestAMaskGivesGapsToAHomeThatLentAtAnotherTime` holds that.
