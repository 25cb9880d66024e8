# A group whose three members have all moved saves nothing for an hour

**Open** after a stop in order, and a limit after a crash. It costs only time.

**It was open** for other machines that have neither an old one's id nor the folder of a station that stopped in order. Nothing is saved meanwhile.

**How it showed.** [An independent check](../independent-check.md) replaced all three by empty stations on other ports. The group waited for `autonomy_s`, although the old ones had stopped.

**Cause.** A later process could prove an earlier one's end only by its port, its folder's lock, or a reboot. Without proof the old ones may run on beyond a cut until their ceiling.

**Fix, for two cases.**

- On the same kernel, the epoch has each member's process id, and the later process asks whether that still exists. It asks with each report, so an old process that ends later is noticed.
  That proves only the end. Its folder is no evidence, since a copy may be from before the end, and three such copies would give a wrong answer.
- A station that stops in order lists its run in `stopped-runs`, after its last acknowledgement. A folder with that note is evidence on any machine, so all three can be moved at once, and nothing is lost.

**Cost.** A process's identity has three more fields, a station's evidence one, and its folder a small file.

**What is left.** Run one: the three lose power, and empty stations start elsewhere. Run two: the three are cut off with their senders, and the same stations start. This side hears the same in both.
In the second, the old members are promised to go on saving for `autonomy_s`. An earlier epoch on this side would share their seconds, and answer without their readings. So both must wait.
Only an operator can tell the runs apart, by starting a station with an old member's `--machine-id`, as the runbook says.

That argument does not cover stations that stop in order and are replaced by empty ones on other machines. They could tell the leader as they stop, which was not tried.

**Test.** `TestAGroupWhoseStationsAreKilledSavesAgainOnOtherPortsWithEmptyFolders` and `TestAGroupWhoseStationsAreStoppedAndMovedTogetherLosesNothing` in cmd/gridline.
In internal/coordinator/epochs, `TestAGroupSavesOnceItsMembersSuccessorsFindThemGone` and `TestAGroupSoonSavesElsewhereOnceOneStationHasAnOldMachinesID`. `TestAGroupSavesSoonAfterAllItsMachinesAreLostAndReplaced` there is expected to fail.

**How it ended.** The status now names `--machine-id`. `TestAGroupSoonSavesElsewhereOnceOneStationHasAnOldMachinesID` holds both the wait and its end.

**Still open after a stop in order.** `TestAGroupWhoseStationsStopInOrderSoonSavesOnOtherMachinesWithEmptyFolders` in cmd/gridline is expected to fail.
