# Bins that were left to the archive were lost without a notice

Fixed. Broken promise.

**Found by** reading, while mending [the bins at a stop's ends](the-bins-at-a-stops-ends-were-skipped.md). An independent test of history had suspected the second way.

**How it showed.** With the archive on, there was no `history.abandon` if the readings were lost for good, or if the archive was turned off while it still waited for them.

**Cause.** Mergers pass an expired bin in silence if the archive should have its readings, and nothing took over the duty to announce it.

**Fix.** The mending writes the entry for the bins that it passes unmade, before it notes its progress. The leader writes one when it turns off an archive that is behind bins which have been passed.

**Cost.** The first kind of entry comes with the hourly mending, after the retention.

**Tests.** `TestMendingAnnouncesTheBinsThatItCannotMakeOnce`, `TestTurningOffAnArchiveThatIsBehindAnnouncesTheBinsThatWaitedForIt`.
