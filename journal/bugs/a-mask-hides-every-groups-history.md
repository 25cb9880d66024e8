# A mask of one group hides every group's history

Open. No number is wrong, and the archive still answers for the other groups' roads.

**Found by** a review of the design, while [a mask was given one meaning](a-mask-had-two-meanings.md).

**How it shows.** With one group masked, the history of every query and segment is `incomplete` for the bins whose readings could arrive in those seconds, wherever it lies.

**Cause.** A bin does not say which groups saved its readings, so `history.MaskedIn` joins all groups' masks.

**What could mend it.** A bin could list its groups, which is a new column and helps no bin that is stored. Or the reader could work out from the view which groups may ever have saved in a query's cells, as the gateway does for live answers.
But coordinators that are put back to a snapshot forget later loans and moves, and a false reading would then count again. A segment also needs the cells of each version of its map. Neither was tried.

**Test.** `TestAMaskLeavesTheHistoryOfOtherGroupsRoadsComplete` in internal/history is expected to fail.
