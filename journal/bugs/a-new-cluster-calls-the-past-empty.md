# After every disk was emptied, windows whose readings had been saved were `empty`

Partly fixed. Wrong answer.

**How it showed.** In the simulation, the coordinators and stations all started on empty disks. Questions about earlier seconds were `empty`, where they should be `incomplete`. The coordinators' disks and those of three stations are enough to start a new cluster; the other stations are then refused.

**Cause.** Nothing tells that from a first start. A cluster took the time before it began to have no readings, and said only that it was not `observed`.

**Fix.** A window that reaches back before the cluster began is `incomplete`, unless an operator has said that the city had no cluster before. That word is the file `first-cluster` in the coordinators' folders.
A coordinator removes it as it starts, so it cannot outlast the disks as a flag would.

`demo`, and `up` in a folder that has never held a cluster, write that file themselves. So what is left is `up` after its whole `--dir` is gone, and not only the nodes' folders in it.
The command, the city file and every disk are then just as at a first trial, which is to give numbers at once. No rule can serve the one and refuse the other.

**Cost.** Without the file, a new cluster gives a query no number until its window has filled. The cluster's row has one more field. Clusters that began before keep calling their past empty.

**Test.** `TestNoAnswerLacksReadingsWhenEveryDiskIsEmptied` in internal/lab/sim, and `TestThePastIsIncompleteOnceEveryNodeHasLostItsFolder` in cmd/gridline. `TestThePastIsIncompleteOnceTheWholeFolderOfUpIsLost` there is expected to fail.
