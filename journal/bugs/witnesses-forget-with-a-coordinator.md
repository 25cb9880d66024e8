# Changes are lost if the witnesses and one coordinator all go back to old copies

Fixed. Lost data.

**How it showed.** In the simulation of the coordinators. Two acknowledged changes while the third was down. Then one of the two and the witnesses were put back from earlier copies, and resumed with the third, while the only good copy was away.

**Cause.** The witnesses that replied had no trace of those changes. Nodes that had one were not waited for, and an emptied witness counted like any other.

**Fix.** A witness that has no record does not reply to two members that want to resume. Two that have both restarted first listen for 6 s, which is time for a running node to give up on the third and report its revision. A witness that replies in that time with a later record is heard too, although most have replied before it.

No fix exists if no node that they hear has a trace. Take two runs that are the same up to a moment T. In one the power fails at T, and one coordinator never returns. In the other the disks are copied at T, more is acknowledged, and the copies are put back while that coordinator is away. The nodes start from the same bytes in both, so they do the same. In the first they must go on, or queries would not outlast the loss of one coordinator. So they do in the second too.

**Cost.** Two coordinators that both restart without the third lead about 5 s later. If half of the witnesses are emptied or down as well, they wait for the third or for an operator. Requests to witnesses have a new field.

**Test.** `TestEmptiedWitnessesDoNotVouchForAnOldDisk` and `TestANodeThatFirstWaitsForTheAbsentMemberStillExposesOldCopies` in internal/coordinator/etcd/quorum; `TestALateWitnessThatKnowsMoreIsStillHeard` in internal/coordinator.
`TestOldCopiesOfAMemberAndTheWitnessesLoseNoWrite` in internal/coordinator/etcd/quorum was expected to fail.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. Nothing starts while the only good coordinator is away. `TestAMajorityOfOldDisksWaitsForTheRest` and `TestTwoOldDisksWaitForTheThirdAndTakeItsLog` in internal/coordinator/etcd have the scenario.
