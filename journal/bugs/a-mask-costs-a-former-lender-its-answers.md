# A mask costs answers to a home that lent at another time

**Open.** It costs only time. It was called a limit for a time, as the last paragraphs say.

**It was open.**

**Found by** the author of [the fix that limits a mask's reach](a-mask-can-cost-other-queries-their-answers.md).

**It shows** as gaps at a gateway that restarts after a mask, or hears only mergers that lack it. They are in the masked seconds, for the queries of any home that has ever lent slots to the group.

**The cause.** The view says to whom a home has lent, but not when.

**No fix was tried.**

**Test:** `TestAMaskCostsNoAnswersToAHomeThatLentOnlyLater`.

**Why it was called a limit.** The gaps are true notices. `TestAMaskGivesGapsToAHomeThatLentAtAnotherTime` holds that.

**Open again.** No fix was tried. `TestAMaskCostsNoAnswersToAHomeThatLentOnlyLater` is back, and is expected to fail. Once the view says when a home lent, the test's row must say so too.
