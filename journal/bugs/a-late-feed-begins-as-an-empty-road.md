# A feed that is always late begins as an empty road

It cannot be mended, and is a [limit](../../docs/known-issues.md). No count is wrong, and it ends no jam.

**Found by** an independent review of the documented limits.

**How it shows.** The first seconds of a feed that is 4 s late are `empty` with none `refused`, and stay so in history.

**Cause.** A refusal counts in the second in which the reading arrives, since its own second is sealed by then.

**Proof.** Take two runs. In one the road is empty. In the other a feed begins at second t, and is d seconds later than the last grace. No node hears anything different until that has passed.
The answer for t is due before then, and is final. In the first run it must have `observed` 1 and no `refused`, so it has in the second too, and an answer is never revised.
History is no way out: its answer for a bin is final as well, and d can be longer than any wait. A grace that covers the feed saves the readings, and until it ends their windows are not final.

**Test.** `TestALateFeedShowsFromItsFirstArrival` runs both, and requires the sign in every second from the first in which it can be known. It replaces a test that asked for it sooner.
