# A coordinator that had caught up was not taken back into the in-sync set until the next write

Fixed. Hang.

**How it showed.** Where calls among the coordinators were slow, one that had restarted stayed out of the set. If another was lost meanwhile, the remaining two
could not resume by themselves.

**Cause.** Both peers had to confirm, one after the other, within one fixed time.

**Fix.** They are asked at once, and it is enough that neither is much slower than the other.

**Cost.** None.

**Test.** `TestAMemberIsInSyncAgainIfItIsNoSlowerThanTheOther` in internal/coordinator/etcd.

**Since.** [0.8.0](../three-or-five.md) has no witnesses of the coordinators and no in-sync set, and their tests went with them. A write waits only for a majority.
