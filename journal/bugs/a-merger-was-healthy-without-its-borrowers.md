# A merger was healthy without hearing its cells' borrowers

**Found by** the author of [the fix for mergers that are cut off](mergers-that-were-cut-off-took-over.md).

**It showed** if a new merger had no route to a group of another territory to which the plan lent slots of its cells. It said 200 and could take over, though those cells' windows were `incomplete`.

**The cause.** The check covered the territory's homes, and the subscriptions also its borrowers.

**The fix.** Both come from one list. A group that becomes a borrower while the merger runs has 5 s to deliver, so that a new loan does not make it unhealthy.

**Test:** `TestAMergerIsNotReadyUntilItHearsTheBorrowersOfItsCells`.
