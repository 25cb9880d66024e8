# An `up` that failed counted as the city's first cluster

Fixed before its release. A first cluster's windows were `incomplete` until they had filled.

**Found by** an independent test of [the mark beside a city file](a-new-cluster-calls-the-past-empty.md), which had caused it.

**How it showed.** `up` failed for a `--dir` that it could not make. The corrected command took itself for a second cluster.

**Cause.** The mark was made before anything else was tried.

**Fix.** It is made together with the word in the coordinators' folders that the cluster is the first, which outlasts any later failure.

**Cost.** None.

**Test.** `TestAnUpThatFailsBeforeItStartsANodeHasFoundedNoCluster` in cmd/gridline.
