# A close rested on a log that its holders had replaced

Fixed. Lost data, caused by the copying of logs while a close waits. No release had it.

**Found by** the pair's simulation, in seed 536 of `TestInvariantsHoldWhileEpochsAreResumed`. It does not need a resumption. It has not been seen on real processes, where it takes a race between a row and two heartbeats.

**How it showed.** An epoch was closed with a record to which no station's log led. So none could make its last frames, which had saved readings.

**Cause.** A close had chosen a log, and two stations had synced it. Before the coordinator heard both, it heard the third, whose log had further entries that were never acknowledged.
The close now had to wait, so the row told all to copy that newest log. Then the two earlier reports came in, and closed the epoch on the log that their stations were replacing.

**Fix.** A row that names a newer log than the chosen one also begins a new attempt at the copy. Reports of the earlier attempt no longer count, and a station gives no new one while it is told to take another log.

**Cost.** One more exchange with the coordinator in such a close.

**Test.** `TestNoCloseRestsOnALogThatItsHoldersWereToldToReplace` in internal/model/epoch, and that seed.

**A planted bug that the storms find only by luck.** One that lets evidence outlast a resumption was taken off the list when it seemed to be missed in 13,000 seeds. A second look found it at seed 1529, five times of five; why the first missed it was not traced.
It needs a resumed pair that saves unheard, and a second fence that the spare answers before the pair's old reports expire. The spare's log is then the newest, and replaces the pair's.
`TestNothingIsLostIfAResumedPairIsFencedAgainBeforeItIsHeard` leads the simulation there, so the bug is planted again, and is found whatever the storms draw. `TestEvidenceDoesNotOutlastAResumption` pins the rule by itself.
