# A witness with a damaged file answered with an earlier record

Fixed. Lost data.

**How it showed.** In an independent review, in a unit test. Damage to a witness's file left it with an earlier in-sync set than it had granted, and it counted as a witness with that. Together with one that had missed the change, it could have let two coordinators go on without an acknowledged write.
And a witness that restarted between a write and its sync repeated the grant without syncing, so that a power cut could undo it.

**Cause.** Since [records are appended](witnesses-replaced-a-file-for-each-change.md), the last intact one counted. Nothing told a torn append from damage, or a synced record from one that could merely be read.

**Fix.** The file begins with the number of its records, which is raised after the record is synced and before the reply. A file with fewer counts as none, so the witness stays silent until it is given a set. A witness that has restarted writes its record again before its first reply.

**Cost.** A second sync for each change. With 100 witnesses on one disk, a change took 0.19 ms of CPU at each, against 0.13 ms with one sync and 0.5 to 1.3 ms with a new file. A witness that restarts on a full disk answers nothing until there is room. Files of one record without a count are still read.

**Test.** `TestAWitnessWithADamagedFileDoesNotGoBackToAnEarlierRecord` and `TestAWitnessReadsAFileOfOneRecordAndSyncsItBeforeItRepeatsAGrant` in internal/platform/node.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. `TestAMajorityOfOldDisksWaitsForTheRest` and `TestTwoOldDisksWaitForTheThirdAndTakeItsLog` in internal/coordinator/etcd have the scenario.
