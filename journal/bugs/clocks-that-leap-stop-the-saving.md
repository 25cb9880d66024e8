# Clocks that leap and come back stop the saving for as long as the leap

**Open.** Nothing is saved meanwhile.

**How it showed.** In [a review of the protocol](../pair-review.md). If most clocks leap an hour ahead and come back, nothing is saved for an hour. [A step back](all-clocks-step-back.md) does the same.

**Cause.** The group has sealed the later seconds, and those that it skipped have been answered as empty. Seconds are sealed once, in order.
By the code, the archive's progress also stays in the future, so readings that were saved once the clocks were back would not be archived. That was not run.

**Why it is open.** To use those seconds again would contradict answers. Not tried: to refuse a leap that the monotonic clocks do not show, which would also refuse a true correction.

**Test.** `TestSavingGoesOnAfterAllClocksHaveLeaptAndComeBack` in internal/coordinator/epochs is expected to fail.
