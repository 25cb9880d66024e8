# Stations that start from unmarked old copies before the coordinators give wrong answers until those are up

Partly fixed. Wrong answer.

**How it showed.** After a power cut the stations were put back from a snapshot that was 30 s old. The coordinators had the true record, and started 12 s later. They never used it, and the answer stayed `empty` for 6,100 saved readings.

**Cause.** A member compared its log with the record only when it started.

**Fix.** The coordinators also record a second that was once the newest sealed. Members report the runs of seconds that they sealed at once, as they do after an outage, and keep them in their snapshots. If the recorded second is inside such a run, the log has lost it. The run is then void, and with a long grace so are the seconds that were still open: mergers count afresh and ignore its frames, so windows and history are `incomplete` and resends `expired`, and the log is stopped for a successor.

Answers that were given before a coordinator led stay wrong, with `observed` 0 for those seconds. Until then every running node is [as after a power cut](snapshot-looks-like-a-power-cut.md). The only way to be right is to refuse every window that spans an outage while no coordinator leads, which would end service after real power cuts. Exports and direct readers of the files still see the bins that were written meanwhile. Copies from within a second of the coordinators' record are not noticed.

**Cost.** Rows, heartbeats and snapshots have new optional fields. When seconds turn void, all mergers backfill their windows at once, every query's bins of that time count as missing, and the group saves nothing for a few seconds.

**Test.** `TestCoordinatorsThatStartLateVoidTheSecondsThatWereSealedAgain`, `TestLostSecondsThatWereNotYetSealedAreVoidToo` and `TestSecondsAreVoidEvenIfTheStationsRestartAgainBeforeTheCoordinators` in internal/lab/sim, `TestSecondsThatTurnOutToBeVoidAreNoLongerCounted` in internal/merger, and `TestBinsWithVoidSecondsAreMissing` in internal/history. `TestOldCopiesGiveNoWrongAnswerBeforeTheCoordinatorsStart` in internal/lab/sim is expected to fail.
