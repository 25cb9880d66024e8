# One fast car raised an alarm for missing data

**Found by** an independent test of the fixes to alerts. No release had it.

**How it showed.** In a city with a later grace, one vehicle sped along a quiet road. Its alert went on, and `GridlineNoData` fired too, though nothing had failed.

**Cause.** Only a final empty window ended such an alert, and a query that does not wait for the last grace never has one.

**Fix.** That part of [the earlier fix](silence-ended-a-jam.md) is undone: an empty window ends an alert for speeding, final or not, and the resolution gives the reason.

**Cost.** [So did a feed that fell behind](a-feed-that-falls-behind-ends-an-alert-for-speeding.md), until the end was made to wait for the last grace.

**Test.** `TestSpeedingEndsWithAnEmptyWindowUnlessItIsInDoubt`.
