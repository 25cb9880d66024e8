# A lost machine could not be drained if only two stations were left

Fixed. Nothing was saved until a third station was started. No answer was wrong.

**Found by** the review of [the fix for two machines](on-two-machines-one-lost-disk-loses-readings.md), on real processes.

**How it showed.** Machines had two stations and four, and the larger was lost. The runbook says to drain its stations, but that was refused, and so was forgetting them.

**Cause.** Every drain needed three other stations, so that no group is left short of a member. A station that is down leaves them just as short if it is not drained.

**Fix.** Two others are enough for a station that has been silent for `--replace-after`. It keeps its seats until there is a third, and only then can it be forgotten.

**Tests.** `TestTwoStationsSaveAloneUntilADrainedMachineReturns` and `TestALostMachineIsForgottenOnceAThirdStationHasItsSeats` in internal/coordinator/epochs.
