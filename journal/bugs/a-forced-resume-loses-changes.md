# `resume-coordinators` loses the changes that only the absent coordinator has

No fix exists. Lost data.

**How it showed.** In the simulation of the coordinators. Two acknowledged changes while the third was down. One of the two then died, and the other lost its disk. That one and the third waited, as they should, and went on without those changes when the operator ordered it.

**Cause.** The only copy that is sure to have them is out of reach.

**Fix.** Two members can either wait for that copy or go on without it, since neither has the changes. They wait unless they are told otherwise, and the status says what the order may lose. Without the command, a copy that never returns would stop all changes for good, and its own would be lost just the same.

**Cost.** None.

**Test.** `TestAResumeThatIsForcedLosesNoWrite` in internal/coordinator/etcd/quorum is expected to fail.
