# A standby's idle time can pass for an empty road

**Fixed** in 0.10.0, as the last part says. The rest is as it stood in 0.9.0.

**Found by** an independent test of moves between clusters.

**It showed** in five ways, each as `empty` or too low a count, with `observed` 1, after a restore into a cluster that had run idle beside the old one.

| Where | Cause | Fix |
|---|---|---|
| A restored query was renamed | Adopted and backfilled rows became `moved`, so the mergers finished them from their own idle stations | Only rows that the cluster's mergers recorded do |
| The archive, after the old cluster's death | Only cells that were busy in the old files counted as missing | If it still had the senders, so do the two bins after its last file, up to the new cluster's first reading (archive/tail.go) |
| Backfills and partial questions, if the old cluster had no archive | Only finished answers were checked against the adopted spans | The archive's one reader, `ask.Source`, counts them as missing |
| A query that had backfilled the standby time | Its empty rows and the adopted ones passed for copies of each other | An adoption treats a bin of another origin like one that the heir has recorded (history/rivals.go) |
| Two clusters that had overlapped, restored into a third | Likewise | Likewise. Of two recorded rows that still differ, the fuller counts |

**A wrong turn.** Sparing only the adopted rows at a rename was not enough: one earlier backfilled row made the mergers go back over all of them.

**It costs** one more reading of the heirs' bins of each day, and up to two bins of the archive after a clean stop of the old cluster, if the senders move only later.

**What is left.** The old cluster leaves no record of when it stopped saving. So these stay `empty`: what it had not stored beyond one bin of history or two of the archive, as when its store was away before it died, or in the archive anything at a station whose senders had begun to move;
its last bin in a third cluster that adopts it before its standby; and what a query without an old history backfilled before the restore. Rows that 0.8.0 backfilled or adopted have no manifest, and still become `moved`.
On real processes, a rename soon after the upgrade made a standby's missing bin `empty`, in which the old cluster had saved 311 readings.
Calling all of a standby's time after the old cluster's end `incomplete` would close the first. It was not tried.

**Tests** are in internal/history/ask/sharedbins_test.go. `TestADeadClustersLastBinIsIncompleteInAThirdThatAdoptsItsStandbyAfterIt` and `TestBinsThatAnEarlierVersionAdoptedAreNotLeftToTheMergersToFinish` are expected to fail.

## The end

[A new cluster now continues the history](../adopting-history.md#copying-failed-and-0100-reads-through), and copies nothing. All of its time up to the restore is `incomplete`, whatever the old one has stored, and so it is in every later cluster. Mergers finish no other cluster's bins.
What 0.9.0 has already stored as `empty` is [masked by the upgrade](the-upgrade-kept-an-overlaps-wrong-bins.md), as far as the old folder shows it.

**Tests:** `TestAStandbysTimeIsIncompleteThoughTheOldClusterLeftNoRecordOfIt`, and on real processes `TestAClusterThatStoodByTakesOverOnlyOnceTheOldOneHasStopped`.
