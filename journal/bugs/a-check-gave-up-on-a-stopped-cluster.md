# The check of cut-offs gave up on a cluster that it had stopped

Fixed. A faulty test.

**Found by** a run of review/cutoffs with `long_stop`, which broke Q1 and Q2 with 0.10.0 too.

**How it showed.** One change of queries was called refused, with "Connection refused", 80 s into the stop. The eight queries in it were then not as expected.

**Cause.** A request was repeated 199 times, for about 80 s, and `long_stop` can keep every node down for 170 s. The change never reached the cluster, and was never acknowledged.

**Fix.** Attempts do not count while that fault has stopped every node. They count as before once nodes are started again, and while only the stations are stopped.

**Test.** `--seed 7 --late-s 20 --stations 4 --only blackout,long_stop`, in which Q1 and Q2 now hold.
