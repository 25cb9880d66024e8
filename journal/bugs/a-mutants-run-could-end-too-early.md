# The test of the skipped sync could end before the bug had cost a reading

Fixed. Faulty test.

**How it showed.** Runs of that mutant ended stuck after 16 and 17 of their 30 blackouts. They passed only because a wrong count had come first.

**Cause.** A run ends when the cluster does not recover. A skipped sync can bring that about without a wrong count: for instance by a log that is found to be lost, whose successor needs an operator among six rebooted stations.

**Fix.** The faults that are left strike a new cluster. The bug, the number of faults and the violations that must show are the same.

There was also a chance, put at 1 in 300, that none of 30 blackouts cost a reading: each station skipped every other sync by itself, and three had to have done so together. Now all skip theirs in the first half of each second. They skip as many as before, and the loss is of the same kind.
Two blackouts then showed the bug in 9 runs of 10, against 5 of 9. At that rate 30 miss it less than once in a million runs. The check gets about twice as many losses in which to notice one.
On crowded cores, two blackouts showed it in only 8 runs of the 17 that ended within 90 s. That is the old rate, at which 30 miss it about once in 10,000 runs and 15 once in 100. So their number was not lowered.

**Cost.** None.

**Test.** `TestFaultsExposeMutants` in cmd/gridline-lab.
