# A move passed over bins that waited, or that a new leader knew nothing of

Fixed. Lost data.

**Found by** an independent test of the fixes to history, in two ways that [the first fix](a-move-cut-history-short.md) had left.

**How it showed.** `backup` and `restore` succeeded, and saved readings were `incomplete` for good. With two members of a group down, 1,000 of 3,600 were missing. If the leader changed after the senders had stopped, the last bin's 800 were.

**Cause.** The restore looked only at the newest bin, and later bins are written while earlier ones wait. And only the leader remembered when the last reading came, so after a change the backup did not say to run longer than the manual did, which was too short.

**Fix.** The status says whether history waits for an absent station. The backup keeps that and warns, and the restore refuses it without `--moved`. A leader that has seen no reading takes the start of its term for the last one. The manual now says two bins, which also serves backups of 0.10.0.

A check of the store for holes was the other option. It would need no second backup, but it cannot tell bins that wait from those that were given up.

**Cost.** The remedy needs another backup. The archive also waits for `retention_s` after a snapshot has been put back, and a move in that time is refused too. After a restart without senders, a move must wait up to `late_s` and two bins again.

**Tests.** `TestAHistoryThatWaitsForAnAbsentStationIsRefusedUntilTheOperatorGivesThatUp`, and in the coordinator `TestTheStatusSaysThatHistoryWaitsUntilTheMembersOfAnEpochInDoubtReturn`, `TestTheStatusSaysWhileHistoryOrTheArchiveWaitsForAStation` and `TestANewLeaderTakesTheLastReadingToHaveComeAsItsTermBegan`.
