# After a snapshot of the whole cluster, a new query got the history of another

Fixed. Wrong answer.

**How it showed.** In an independent test. A cluster was put back from a marked snapshot, and its store of history was not. A new query answered with the bins of a query for another area, as `ok` and `final`. Restoring the last backup left holes in a history that was intact.

**Cause.** Generations counted on from the snapshot's last, and bins are known by generation and start.

**Fix.** A leader's first generation is above the stations' time in microseconds, as a replacing cluster's already was. Only the leader that founds a cluster is exempt. Checking each bin against the query's first would have hidden only the older ones, and history that is adopted begins earlier by design.

It relies on the stations' clocks being later than when the lost generations were given out.

**Cost.** After the first restart or failover, new generations have 16 digits, and take more bytes in messages. They can then also be greater than those of a cluster that was founded to replace this one, which the clients already allow for: on processes, `watch` moved from such a cluster to its successor with no hole.

**Test.** `TestNoKeyIsGivenOutAgainAfterASnapshotOfTheWholeCluster` in internal/coordinator.
