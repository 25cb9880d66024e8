# One machine's clock dated an epoch an hour ahead

Found by porting the coordinator's tests to the pair. Of three stations one is dead, and another restarts on a machine that also has the leader and a merger, and whose clock is an hour ahead.
The next epoch then begins in an hour, and its group saves nothing until then.

Fixed. Most nodes had that clock, but only one station. A new time now needs two stations, unless only one is heard. Until then the leader keeps the time that it had, if a station still says it, and otherwise waits.

Test: `TestNoEpochIsDatedByOneOfTwoClocksWhoseMachineHasTheWholeCentre`.
