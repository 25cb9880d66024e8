# A move drops the end of the old archive

**Found by** independent tests of the operator's tools.

**It showed** when the new cluster had a first grace of a minute, and so began a minute before it was started, or when it was started early. Its archive called the old one's last readings empty.

**The cause.** Adoption ended at the new cluster's first second, whether or not that had saved anything.

**The fix.** The gateway asks its own past how long the whole city was finally empty. The old files of that time are adopted with a rank above the cluster's own.
[Other overlaps](clusters-that-overlap-keep-two-archives.md) were mended later.

**It costs** such a restore a wait of up to the first grace.

**Tests:** `TestAnOverlapIsAdoptedUpToTheNewClustersFirstReading` and `TestNoSecondIsIdleWhileAGraceCanStillAddToIt`.
