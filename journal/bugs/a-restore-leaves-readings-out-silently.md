# A restore leaves readings out without a word

**Found by** an independent test of the operator's tools.

**It showed** when the new cluster was started while the old one still took readings. The restore ended with status 0, but the archive was empty from the new cluster's first second on. The manual then said to remove the only copy.

**The cause.** Adoption takes nothing of a time that the new cluster has recorded itself, and did not count that. Nor did it report damaged files, masked or unfinished bins, or an archive of only other stations. A damaged file of the archive was copied, and then kept a second restore from taking a good one.

**The fix.** Each is counted, and named with its time. An overlap, damage, or a history that does not fit gives status 1, and says to keep the old folder.

**It costs** a read of each archive file's index. Damage in the middle of such a file is still copied unnoticed.

**Rejected:** adding the two clusters' readings up. They have no ids, and senders may have sent them to both.

**Tests:** `TestARestoreFailsIfItLeavesOutReadings`, `TestAnAdoptionCountsEachReadingThatItLeavesOut`, `TestAnAdoptionCountsTheBinsThatTheHeirWillNotAnswerWith`, `TestAFileThatWasCopiedInPartIsReportedAndAdoptedOnceItIsWhole` and `TestAnArchiveOfOnlyOtherStationsIsRefused`.
