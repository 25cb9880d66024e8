# Two coordinators on old copies of their disks go on without changes that were acknowledged

Open. Lost data.

**How it showed.** In the simulation of the coordinators. All three stopped, and two were put back from copies while the third stayed away. The two resumed with no operator, and the changes since the copies were lost, which would include acknowledged queries.

**Cause.** The witnesses record which members are in sync, but not how far the log has got. Two copies that agree are noticed only if a node that has seen a later revision reaches them.

**Fix.** Not tried. Left to try: record each commit's position at most witnesses before it is acknowledged. Every change would then wait for most stations, even with all three coordinators up.

**Cost.** None.

**Test.** `TestTwoOldDisksLoseNoWriteWhileTheThirdIsAway` in internal/coordinator/etcd/quorum is expected to fail.
