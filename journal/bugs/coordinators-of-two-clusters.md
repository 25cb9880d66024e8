# One cluster's coordinator data replaced another's

Fixed. Lost data.

**How it showed.** The coordinators started once on empty folders, and the operator put the real ones back one at a time: each was overwritten by the empty log.
Or one coordinator started on a former cluster's folder, won the vote with its higher generation, and the other two copied its log. Either way no copy of any
query, rule or token was left.

**Cause.** Members compared logs by their last positions alone, also when the logs had nothing in common.

**Fix.** A member reads the cluster's id from its log, and states it in its status. It ignores a peer with another id, and a peer whose log is further on, or in
use, without the id. An empty member does not choose between two such peers. The id comes from the row that every cluster already has, so older folders need no
change.

**Cost.** A coordinator on the wrong folder waits until an operator empties or replaces it. Its `/healthz` says so. If the row that created the cluster is
committed and then lost with a disk, the one member that has it waits likewise.

**Test.** `TestTheFolderOfAFormerClusterNeitherReplacesThePresentLogNorIsReplaced` and `TestRealFoldersThatArePutBackOneByOneOutlastAStartOnEmptyOnes` in
internal/coordinator/etcd; `TestWhichLogsAreOfAnotherCluster` in internal/coordinator/etcd/quorum.
