# Changes are lost if the witnesses and one coordinator all go back to old copies

No fix exists. Lost data.

**How it showed.** In the simulation of the coordinators. Two acknowledged changes while the third was down. Then one of the two and the witnesses were put back from earlier copies, and resumed with the third, while the only good copy was away.

**Cause.** No node that runs has any trace of those changes.

**Fix.** Take two runs that are the same up to a moment T. In one the power fails at T, and one coordinator never returns. In the other the disks are copied at T, more is acknowledged, and the copies are put back while that coordinator is away. The nodes start from the same bytes in both, so they do the same. In the first they must go on, or queries would not outlast the loss of one coordinator. So they do in the second too.

**Cost.** None.

**Test.** `TestOldCopiesOfAMemberAndTheWitnessesLoseNoWrite` in internal/coordinator/etcd/quorum is expected to fail.
