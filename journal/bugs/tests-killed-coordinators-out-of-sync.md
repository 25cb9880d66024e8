# Tests expected two coordinators to go on, though one of them might be out of sync

Fixed. Faulty test.

**How it showed.** "gave up waiting: every node to be admitted", once, with the race detector on overloaded cores. The test had killed every node, and then started two of the three coordinators.
That run left no logs. The test fails at the same line if coordinator-1 is paused just before the kill, or if 2.5 s pass between the kills of the first two. The status then says that coordinator-2 "may have changes that the other two lack".

**Cause.** Two coordinators that have both restarted go on only if both are in the witnesses' last in-sync set, as [the guarantees](../../docs/guarantees.md) say. A coordinator is left out of it after 750 ms of silence.
The test never looked at the set. It also killed the nodes one after another, and waited for each to be gone, which can take over a second on busy cores. Three other tests likewise restarted coordinators after killing them in turn.

**Fix.** These tests wait until every witness has all three in its set, kill the nodes at once, and read the witnesses' files again. If the set has shrunk in between, they start the nodes and kill them again.
What they then demand, and how soon, is unchanged. A wait for a status that fails now logs the last status, its error, and why each stopped node stopped.

**Cost.** None.

**Test.** `TestACityRestartsWithoutCoordinatorsAndAnOldDiskRevivesNoToken`, `TestEverythingRestartsButOneCoordinatorAndThenAnotherLosesItsDisk`, `TestTwoCoordinatorsResumeBesideOneWhoseDiskHangs` and `TestTheCoordinatorsResumeWithOneLinkCut` in cmd/gridline.
`TestTheStatusNamesTheCommandWhenTwoCoordinatorsMayLackAQuery` shows that the two must wait otherwise.

**Since.** [0.8.0](../three-or-five.md) has no in-sync set. These tests now run five coordinators, or have two of three wait for the third.
