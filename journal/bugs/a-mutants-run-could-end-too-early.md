# The test of the skipped sync could end before the bug had cost a reading

Partly fixed. Faulty test.

**How it showed.** Runs of that mutant ended stuck after 16 and 17 of their 30 blackouts. They passed only because a wrong count had come first.

**Cause.** A run ends when the cluster does not recover. A skipped sync can bring that about without a wrong count: by [a forgotten slot transfer](forgotten-adoption-leaves-slots-without-an-owner.md), or by a log that is found to be lost, whose successor needs an operator among six rebooted stations.

**Fix.** The faults that are left strike a new cluster. The bug, the number of faults and the violations that must show are the same. The chance remains that none of 30 blackouts costs a reading, which was [put at 1 in 300](../checker.md).

**Cost.** None.

**Test.** `TestFaultsExposeMutants` in cmd/gridline-lab.
