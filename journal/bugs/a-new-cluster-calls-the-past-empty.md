# After every disk was emptied, windows whose readings had been saved were `empty`

Fixed. Wrong answer.

**How it showed.** In the simulation, the coordinators and stations all started on empty disks. Questions about earlier seconds were `empty`, where they should be `incomplete`. The coordinators' disks and those of three stations are enough to start a new cluster; the other stations are then refused.

**Cause.** A cluster took the time before it began to have no readings, and said only that it was not `observed`.

**Fix.** That time is `incomplete` if anything shows that the city had an earlier cluster: a node that calls with a folder of one, even after the bootstrap; a `--dir` that `up` or `machine` has used before; or the coordinators' `--earlier-cluster`.
Such a window is answered as soon as its other seconds are complete, so it holds up no later one. A history store of another cluster is not taken as a sign.

What is left is a start on which every disk is empty, with no word from the operator, or the time until a node that kept its folder calls. Every command and every byte is then as at a first start, so both get the same answers.
We tried to call the past `incomplete` in both, unless the operator vouched for a first start with a file. It closed the hole. But an independent review of a really new cluster then got no number, with no fault at all,
for 96 of 774 windows, and a query over an hour would have had none for an hour. A first start is a normal condition, in which windows must be answered, so we undid that.

**Cost.** The cluster's row has one more field. A node of an unrelated cluster that calls by mistake makes the past `incomplete` too, and the mergers count their windows afresh once.

**Test.** `TestNoAnswerLacksReadingsWhenEveryDiskButOneIsEmptied` in internal/lab/sim; `TestAWindowThatReachesIntoAnUnknownPastDoesNotWaitForIt` in internal/merger; `TestThePastIsIncompleteOnceUpFindsItsNodesFoldersEmptied` in cmd/gridline.
`TestNoAnswerLacksReadingsWhenEveryDiskIsEmptied` in internal/lab/sim was expected to fail.

**Since.** In [0.8.0](../three-or-five.md) the past of a new cluster is `incomplete` until `gridline found first` says that there was none. `up` and `demo` say so in a new folder, so a first try still gets numbers. `--earlier-cluster` is gone, and the test that was expected to fail passes.

`up` still called itself the first after its whole folder was lost. It no longer does if its store has another cluster's folder or cannot be read, or with `--replaces` (`TestUpTakesItsClusterForTheFirstOnlyWhileItsStoreShowsNoOther`).
A second city that shares a store must therefore run `gridline found first`.

The store is in that folder by default, so a review found the usual loss unmended. What survives it is the city file. `up` now makes `FILE.founded` beside that, and calls itself the first only if it has just made it (`TestThePastIsIncompleteOnceUpHasLostItsFolderAndItsStore`).
So a second try with one city file, or a file in a read-only folder, has `incomplete` windows until they have filled or `gridline found first` is run, and `up` says so.
With the mark lost too and no flag, every byte and every command is that of a first start, which must be answered.
