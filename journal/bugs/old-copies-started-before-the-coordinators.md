# Stations that start from unmarked old copies before the coordinators give wrong answers until those are up

Fixed. Wrong answer.

**How it showed.** After a power cut the stations were put back from a snapshot that was 30 s old. The coordinators had the true record, and started 12 s later. They never used it, and the answer stayed `empty` for 6,100 saved readings.

**Cause.** A member compared its log with the record only when it started.

**Fix.** For the time before a coordinator leads, take two runs that are the same up to a moment T. In one the power fails at T. In the other the stations' disks are copied at T, more is saved, the power fails, and the copies are put back. In both, the coordinators stay down and all other nodes start at the same time from the same bytes, since mergers and gateways save nothing about logs. So they give the same answers. The first run has lost nothing, and must be served without coordinators, so its windows get their numbers. Those of the second then get the same, with `observed` 0 for the time since T. An export of those answers keeps them. Mergers that saved their notes would not change this, as the second run can have copies of their disks too.

From the moment that a coordinator leads, it is fixed. The coordinators record an index, its term, and the second that was then the newest sealed. Members report the seconds that they sealed at once, and where that seal's term began. If the recorded second is inside such a run, or the recorded entry has been overwritten, the log has lost it. The run is then void, and with a long grace so are the seconds that were still open: mergers count afresh and ignore its frames, so windows and history are `incomplete` and resends `expired`, and the log is stopped for a successor. The next compaction moves the bins of those seconds to files that direct readers pass over. It destroys none, since most queries did not need the group, and the report may be false.

**Cost.** Rows, heartbeats and snapshots have new optional fields. When seconds turn void, all mergers backfill their windows at once, every query's history of that time is `incomplete`, even if it did not need the group, and the group saves nothing for a few seconds.

**Test.** `TestCoordinatorsThatStartLateVoidTheSecondsThatWereSealedAgain`, `TestCoordinatorsThatStartLateNoticeCopiesThatLackNoSealOfTheirRecord`, `TestLostSecondsThatWereNotYetSealedAreVoidToo` and `TestSecondsAreVoidEvenIfTheStationsRestartAgainBeforeTheCoordinators` in internal/lab/sim, `TestSecondsThatTurnOutToBeVoidAreNoLongerCounted` in internal/merger, and `TestBinsWithVoidSecondsAreMissing`, `TestWhoeverReadsTheFilesGetsNoDisputedBin` and `TestCompactionDestroysNoDisputedBin` in internal/history. `TestOldCopiesGiveNoWrongAnswerBeforeTheCoordinatorsStart` in internal/lab/sim was expected to fail.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. `TestOldCopiesOfAGroupsDisksThatStartBeforeTheCoordinatorsAreFoundOut` in internal/lab/sim has the scenario, and passes.
