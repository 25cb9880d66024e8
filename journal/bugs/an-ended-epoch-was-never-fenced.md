# An epoch whose members were lost in its hand-over kept stations unhealthy for good

Fixed. A hang.

**Found by** seed 1235 of `TestThePromisesHoldThroughAnyFaults`. It was not tried on real processes.

**How it showed.** A station said that a group was on fewer than three machines, though that ran on three. Both members of an earlier epoch had been lost for good, after it had been given its end and before it was closed.

**Cause.** Only an epoch with a member that was heard, or with no end, was ever fenced. This one counted as running without a spare for ever. It could not be given up either, since that takes a fence.
Epochs of two were common while [no stand-in shared a machine](a-stand-in-shared-a-machine.md).

**Fix.** It is fenced once a later epoch has begun and all its members count as dead. If they return, it is closed like any other.

**Test.** `TestAnEpochWhoseMembersAreLostInItsHandOverKeepsNobodyAwaited` in internal/coordinator/epochs.
