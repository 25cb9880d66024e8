# One cut-off member of an outside etcd left no leader

Found by an independent test against a real etcd of three. With one follower cut off from its peers but not from its clients, no query could be registered for as long as it was watched.

**Cause.** The client takes the members in turn, and leaves out only one that it cannot connect to. So every third call waited 7 to 10 s, and a campaign needs three in a row within a lease of 3 s.
A coordinator whose watch of the leader's key was on that member waited for good.

**Fix.** Each coordinator reads one key from each member every second, and its calls go only to those that replied. A follower looks at the leader's key again every 3 s.
etcd's `WithRequireLeader` with a retry would have been shorter, but does not help with a member that hangs while it still knows a leader.

**Cost.** One read a second for each coordinator and member. A call that is under way when a member fails still ends the term, which costs one failover.

Test: `TestAnExternalEtcdIsUsedThoughOneMemberTakesCallsAndNeverReplies` in internal/coordinator/etcd.
