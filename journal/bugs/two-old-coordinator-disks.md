# Two coordinators on old copies of their disks went on without changes that were acknowledged

Fixed. Lost data.

**How it showed.** In the simulation of the coordinators. All three stopped, and two were put back from copies while the third stayed away. The two resumed with no operator, and the changes since the copies were lost, which would include acknowledged queries.

**Cause.** The witnesses recorded which members were in sync, but not how far the log had got. Two copies that agreed were noticed only if a node that had seen a later revision reached them.

**Fix.** An in-sync set also gives a position in the log, and two members whose logs fall short of it wait for the third. A change of a standing query, a token or a rule is acknowledged only when most witnesses have its position on disk.
Only the reply waits. One-off questions, alerts, reads, leases, joins, repairs and the operator's commands about nodes and groups need no witness while all three coordinators run, since they are made again or recalled from the nodes' views if they are lost.

**Cost.** Such a change takes a write to the disk of every witness, which concurrent changes share. With 400 stations on one disk and 32 cores, 5,000 queries that were sent 64 at a time were all being answered after 22 to 32 s, in place of 3. That was before [witnesses appended their records](witnesses-replaced-a-file-for-each-change.md).
With half of the stations down it gets 503 after 10 s, and may have been made. Later ones are refused at once, except that a removal of a token or rule still takes effect.
That lasts until the stations return, or until `resume-coordinators`. It cannot be avoided: a change that no witness has is one that two old disks cannot know of. Sets have a new field.

**Test.** `TestTwoOldDisksLoseNoWriteWhileTheThirdIsAway` in internal/coordinator/etcd/quorum; `TestTwoOldDisksAreExposedByTheWitnesses` in internal/coordinator/etcd; `TestOnlyUsersChangesWaitForTheWitnesses` in internal/coordinator.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. Two old copies wait for the third, and take its log. `TestAMajorityOfOldDisksWaitsForTheRest` and `TestTwoOldDisksWaitForTheThirdAndTakeItsLog` in internal/coordinator/etcd have the scenario.
