# A full etcd stopped the coordinators for good, and an outside one was never compacted

Fixed. Hang.

**How it showed.** Renaming six large areas filled an outside etcd's 2 GB in five minutes, with 3 MB of live data, and then no coordinator led. An embedded one
whose alarm had been raised had no leader even after a restart of all three.

**Cause.** Nothing compacted an outside etcd, and nothing cleared the alarm of either kind.

**Fix.** The leader compacts an outside etcd every minute. When either kind is full, the coordinators compact and defragment it, and clear the alarm through
Raft, so that all members agree on which writes were refused.

**Cost.** Compaction drops the old values of every key in an outside etcd, also those of other programs.

**Test.** `TestWritesResumeByThemselvesAfterTheDatabaseWasFull`, `TestAnExternalEtcdThatIsFullIsGivenRoom` and `TestTheLeaderCompactsAnExternalEtcd` in
internal/coordinator/etcd. They raise the alarm, and fill no real 8 GB.
